# WU10: The tail of a paused node looks like a quiet service

- **State:** fixed
- **Test:** "a tail soon says that its node does not answer" in `web/e2e/stale.test.ts`

Found by independent testing. It took 45 s, which is the limit for any request.

**Fix.** The tail asks for a reply within 4 s even if nothing has arrived, and says after 8 s that it has had none. It keeps waiting for that reply, so a node that is only slow is not asked twice.

**Cost.** An idle tail asks every 4.5 s, where it asked every 10.5.
