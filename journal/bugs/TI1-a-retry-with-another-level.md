# TI1: Under a rule, a retry with another level is judged by the wrong rule

- **State:** partly fixed. The fix of the loss was tried and undone
- **Test:** `removal::rules::a_rule_doubles_no_log_of_another_level_that_comes_again_without_its_observed_time` for the double, `known_issue_a_retry_with_another_level_is_judged_by_its_stored_row` for the loss
- **Caused by a fix:** ID2, for the double

Found by independent testing, under the rule `level:debug=20s`. Logs with uids that were stored as INFO and resent as DEBUG were doubled. Those stored as DEBUG, dropped, and resent as INFO were acknowledged and not stored, on 0.2 too.

**Cause.** Whether a stored row had been dropped was worked out from the retry's level, which a name does not cover.

**Fix.** If a record's name is stored, and by its own level a rule has dropped it, its row is sought (`ingest/src/dropped_rows.rs`). A row below a floor does not count, though its file may still have it. A tombstone does.
If one is found, the record is left out.

**Cost.** Such a retry reads rows, and the other requests of its batch wait for that.

**Tried and undone.** To cure the loss, the row was sought under a floor of any level, and the record stored again if none was found. But a search can miss a live row. That doubled retries whose level had not changed, and undid purges: [TN1](TN1-a-recovered-receipt-hides-its-row.md), [TN2](TN2-a-retry-without-its-observed-time.md).

**What is left.** The loss. A sound cure needs evidence of the drop, such as the stored level beside the id.
Where the search misses, the retry's own level still decides. So an INFO log that is resent as DEBUG can be doubled, or return from a purge, if a recovery has widened its receipt, or if it is a line of a file or a document that is stored under another service or body. That is read from the code, and has no test.
