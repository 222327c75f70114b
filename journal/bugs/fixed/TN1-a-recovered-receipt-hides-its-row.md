# TN1: After a recovery, under a rule, a retry doubles logs with a uid and undoes a purge

- **State:** fixed
- **Test:** `removal::rules::a_rule_doubles_no_log_of_another_level_that_comes_again_without_its_observed_time`, which makes no recovery. Only an outside script does
- **Caused by a fix:** TI1

Found by independent testing, under the rule `level:debug=20s`. INFO logs with uids and no time were stored, and retried beside a new log. After `stratum recover`, once the rule's floor had passed, another retry gave 21 rows for 11. Purged ones came back.

**Cause.** [TI1](TI1-a-retry-with-another-level.md)'s fix took a log for dropped, whatever its level, if no row lay at the newest time of its receipt. A recovery widens a receipt by every try, even one that was left out, so the row lay earlier.

**Fix.** That part of TI1's fix is undone. The search can spare a log that its own level would have stored again, and never adds one.

**Cost.** TI1's loss is open again. Its file also has what is left for a retry whose level differs.
