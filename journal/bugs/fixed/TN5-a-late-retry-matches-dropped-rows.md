# TN5: After the id window, a retry is acknowledged against rows that a rule has dropped

- **State:** fixed
- **Test:** `removal::rules::after_the_id_window_a_dropped_row_that_is_still_in_its_file_cancels_no_retry`

Found by independent testing. Ten DEBUG logs with uids and stated times were dropped by a rule, while their file stayed. After the id window they came again as INFO, were acknowledged, and were not stored. Release 0.2 has it too.

**Cause.** `RowFinder::find` counted rows below a rule's floor as stored copies. With the default window and grace, this is how such logs meet [TI1](TI1-a-retry-with-another-level.md)'s loss.

**Fix.** That search passes over them.

**Cost.** One more call to the leader for a batch with late records that a rule may hide at some level.

The test was not run against the old code. The outside script failed before and holds now.
