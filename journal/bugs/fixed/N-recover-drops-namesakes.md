# N: `recover --keep-all` drops records whose names a merged file has

- **State:** fixed
- **Found by:** a tester of [an earlier fix](../N-an-upload-outlives-its-retry.md), on real processes. 79a50df0 does not have it
- **Test:** `accidents::histories::a_flush_gives_no_record_up_to_a_namesake_in_an_older_merged_file`, and `a_flush_gives_no_record_up_to_a_namesake_that_came_under_a_key`, which failed on 831e09a as a known issue. The case that showed the bug lost 5 of 5 logs without the fix, in both forms, and none with it.

## How it showed
Logs with a uid were acknowledged, and `catalog/` and `commits/` were lost before their flush was merged. After the recovery they were gone. A merged file had logs of the same names: once without a time and expired, once sent under an `Idempotency-Key`.

## Cause
[An upload in question](../N-an-upload-outlives-its-retry.md) gave up each record whose name follows from a merged file's rows. Those rows do not tell whether they came under a key, or whether their ids had expired.

## Fix
An upload is named before its ingester asks the leader. So it gives nothing up to a merged file with an older name, whose ids that leader knew (`catalog/retried_records.rs`). A later merge leaves out the rows that have been dropped.

A row also keeps [a hash of its key](../RC3-recover-drops-one-of-two-histories.md#fix) now, and no name follows from one that has that. So a namesake that came under a key cancels nothing, whenever it was merged.

## Cost
Without checkpoints, a merged file that is put back no longer cancels the spans and uids that were sent again while it was lost.

## Limits
A row that 831e09a or an earlier release stored does not say that it came under a key. A flush without one still gives way to it, if its merge began after that flush and left it out. The bucket is then the same as if the flush had never been committed, so no fix is possible.
