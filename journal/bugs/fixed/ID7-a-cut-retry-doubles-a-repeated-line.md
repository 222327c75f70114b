# ID7: A cut retry doubles a line that its piece has twice

- **State:** fixed
- **Test:** `selection::tests::by_rows::a_log_that_a_cut_block_repeats_is_counted_in_the_rows_and_in_its_batch` in `stratum-dedup`

Found by independent testing. The piece `a x a` of a stored block stored a third `a`. An assertion of just that had been deleted from the test.

**Cause.** A log was matched only as often as it began or ended a known pair, since one stored `x a x` has both those pairs too. Counted rows could only lower that.

**Fix.** Rows keep a hash of their block. So the limit rises to the copies that came in one block, or in the blocks of the log's neighbours. To raise it to all equal rows would let an unrelated one cancel a new log, as [it once did](../../ledger.md).
It costs seeking those neighbours too. The test and the outside script failed before, and pass now.
