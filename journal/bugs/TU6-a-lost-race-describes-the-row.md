# TU6: After a recovery, a resend that had lost a race decides whether a log counts as dropped

- **State:** fixed where the recovery keeps no row of the losing upload
- **Test:** `a_try_that_lost_a_race_does_not_describe_the_row_after_a_recovery` in `stratum-dedup`. Only an outside script makes a whole recovery
- **Caused by a fix:** TI1

Found by independent testing. Three resends of dropped logs with uids raced, and each log was rightly stored once. After `stratum recover` and another drop, one more resend doubled 78 of 360 and lost 36, and 72 of 360 purged ones came back.

**Cause.** A loser of the race has uploaded a file. A recovery leaves its rows out, but took its receipts. If it was stamped later, those gave a time and a level that no row has, and [TI1](TI1-a-retry-with-another-level.md)'s fix goes by them.

**Fix.** Uploads of which no row is kept are read last, and change no receipt of a single record that is known by then. And a purged log is known by its name whatever time its receipt gives ([TU1](TU1-purged-lines-return-in-another-reading.md)).

**What is left.** An upload of which some rows are kept still describes all of its rows. A recovery would have to hand on which those are, row by row. There was no time for that, nor for a test of it.

The outside script failed before and holds now. The new test shows the old reading beside the new.
