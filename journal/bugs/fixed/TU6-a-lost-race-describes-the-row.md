# TU6: After a recovery, a resend that had lost a race decides whether a log counts as dropped

- **State:** fixed
- **Test:** `a_try_that_lost_a_race_does_not_describe_the_row_after_a_recovery` in `stratum-dedup`. Only an outside script makes a whole recovery
- **Caused by a fix:** TI1

Found by independent testing. Three resends of dropped logs with uids raced, and each log was rightly stored once. After `stratum recover` and another drop, one more resend doubled 78 of 360 and lost 36, and 72 of 360 purged ones came back.

**Cause.** A loser of the race has uploaded a file. A recovery leaves its rows out, but took its receipts. If it was stamped later, those gave a time and a level that no row has, and [TI1](TI1-a-retry-with-another-level.md)'s fix goes by them.

**Fix.** An upload changes the stored receipt of a record only if the recovery keeps its row of that record (`FileIds::into_ids_without`). Uploads of which no row is kept are read last. And a purged log is known by its name whatever time its receipt gives ([TU1](TU1-purged-lines-return-in-another-reading.md)).

A first fix went by whole uploads, so one of which some rows were kept still described them all. The test has both cases, and shows the old reading beside the new. No outside script makes an upload that is kept in part.
