# TN5: After the id window, a retry is acknowledged against rows that a rule has dropped

- **State:** open
- **Test:** none yet. An outside script showed it

Found by independent testing. Ten DEBUG logs with uids and stated times were dropped by a rule, while their file stayed. After the id window they came again as INFO, were acknowledged, and were not stored. Release 0.2 has it too.

**Cause.** `RowFinder::find` counts rows below a rule's floor as stored copies. With the default window and grace, this is how such logs meet [TI1](TI1-a-retry-with-another-level.md)'s loss.

**A cure, not tried.** Give that search the floors, as `spared_by` has them.
