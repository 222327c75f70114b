# TN2: Under a rule, a log that comes again without its observed time is doubled or undoes a purge

- **State:** fixed
- **Test:** `removal::rules::a_rule_doubles_no_log_of_another_level_that_comes_again_without_its_observed_time`
- **Caused by a fix:** TI1

Found by independent testing, under the rule `level:debug=20s`. Ten INFO logs with uids and only an observed time were stored. Once the rule's floor had passed, they came again without it, and there were 20 rows. Purged ones came back.

**Cause.** A fingerprint tells an observed time from a stamped one, so the search missed the stored row. [TI1](TI1-a-retry-with-another-level.md)'s fix took that for a drop.

**Fix.** As for [TN1](TN1-a-recovered-receipt-hides-its-row.md), at the same cost. Also, a row that is sought at its receipt's time now matches either kind of time, so a retry at the rule's own level is spared too.
The test was not run without the fix.
