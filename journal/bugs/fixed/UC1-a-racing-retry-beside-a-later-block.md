# UC1: A racing retry doubles logs without a time if another node has just stored the same lines

- **State:** fixed
- **Test:** `a_retry_in_the_same_batch_is_left_out_though_a_later_block_has_stored_its_lines` in `stratum-dedup`
- **Caused by a fix:** [TU2](TU2-a-piece-takes-an-older-blocks-stamps.md)

Found by independent testing. A block had a log with a uid, and three with neither a uid nor a time. It reached one node twice within a batch. A moment later another node got a block with another uid and the same three lines, and committed first. The lines were stored three times instead of twice.

**Cause.** A retry stores such lines if their stamp comes from stored pairs that nobody has held against the floors. Any stamp that was no later than the pairs' passed for theirs. But the first try was stamped before the other block, and committed after it.

**Fix.** A stamp that an earlier request of the batch has given is not taken for the pairs'. Taking the whole check out would have brought back a loss that the model had shown.

The test fails with the fix taken out.
