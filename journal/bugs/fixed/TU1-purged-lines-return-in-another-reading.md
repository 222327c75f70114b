# TU1: Under a rule, purged lines return if they come again in another reading

- **State:** fixed
- **Test:** `tests::dropped_rows::a_purged_line_without_a_uid_stays_purged_in_another_reading` in `stratum-ingest`
- **Caused by a fix:** TI1

Found by independent testing. Lines went to `/v1/lines`, half were purged, and a rule passed their service or level. The same names came again under another service, or with another level and body. All the purged ones were back.

**Cause.** [TI1](TI1-a-retry-with-another-level.md)'s fix stores a dropped line again unless it finds its tombstone. That goes by the service and the body of the retry, which a line's name does not cover.

**Fix.** A purge already keeps the ids of its rows that have a uid. A record that is about to be stored again is now sought among those, by its name, or by its uid and stored time.
To spare every line that has a tombstone at its time was turned down: lines with whole seconds would be lost beside a purged one.

**Cost.** Such a resend reads all the ids of each purge that has a tombstone within a minute of its logs, at about 80 bytes a row. If that takes over 20 s it gets a 503. It was not tried with a large purge.

**What is left.** A purge keeps no id of a row that has no uid or came under a key, and release 0.2 kept none. Such a line still returns in another reading. For a line without a uid no fix exists, since its row does not have its name. Two lines have one time, service and level, and both come again with other bodies. Whichever was purged, the store has the same receipts, and a tombstone that matches neither.

The outside script failed before and holds now. The new test was not run against the old code.

**Outcome.** [One rule for retries](../../one-rule-for-retries.md) ended the rest. A dropped line is not stored again if any tombstone of its service lies at its stored time, or if it comes under another service. That was turned down above as a loss, but the line is now rejected and counted, not acknowledged.
