# KN123: Once ids are lost, a reordered retry doubles the timed logs of a mixed block

- **State:** fixed; caused by a fix
- **Test:** `once_ids_are_lost_logs_without_a_time_do_not_hide_a_reordered_block`, `nor_does_a_log_that_the_first_try_rejected`, and the model's seventh invariant

A block with logs that state no time is stored, both copies of its ids are lost, and it comes again in another order. Its logs with a time were stored again. Release 0.3 left them out.

## Cause
Their links showed other neighbours. Only a block of which every log equals a stored row overruled the links, and a log without a time never equals one. A log that the first try had rejected had the same effect.

## Fix
[Rows keep the hash of their sorted block,](../../what-a-row-remembers.md#a-block-in-any-order) and logs without a time no longer count against a block whose other logs are all stored. All three tests failed first.
