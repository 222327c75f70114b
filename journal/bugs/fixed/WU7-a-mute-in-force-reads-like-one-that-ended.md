# WU7: A mute in force reads like one that has ended

- **State:** fixed
- **Test:** "a search and the list of senders say whether logs are being lost now" in `web/e2e/senders.test.ts`

Found by independent testing. The note on searches was the same during a mute and after it, and Senders listed a muted service like any other.

**Fix.** The note asks for the mutes in force, and says either that logs are being lost now or that this has ended. If it cannot ask, it says neither. The answer's own `until` would not do, since a mute can be lifted while the page is open. Senders marks each muted service.

The page does not count the rejected logs. `stratum_ingest_rejected_records_total` does.
