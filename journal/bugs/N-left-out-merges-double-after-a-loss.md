# N: Within a day of a recovery, one lost file makes `--keep-all` double what that recovery left out

- **State:** no fix exists
- **Found by:** a tester of 08b98cda
- **Test:** `accidents::resending::a_merge_that_was_never_listed_doubles_no_named_record`, which was seen to fail with the server of 08b98cda; the side that we take: `rebuild::tests::two_merges_that_shared_only_some_lost_inputs_are_both_kept_whole`

## How it showed
A store was recovered without a doubt, and ran on. Within the grace one live merged file was lost. `recover --keep-all` then kept 3 to 12% of the logs twice, with exit 3, though each had a uid.

## Cause
A recovery leaves out the merges since its checkpoint, and marks them. The nodes merge the same flushes again, in other groups, and delete them. So those merges [share lost inputs](N-keep-all-doubles-records.md#still-open) with live files.
A marker [counts only while no live file is lost](N-an-upload-outlives-its-retry.md), so they were kept whole.

## Fix
A marked merge is now kept last, without the spans and the logs with a uid whose names and times another file has (`Recovery::add_unlisted`).

## Cost
Such a recovery reads the files that overlap each marked merge, and writes that again.

## Still open
Its other rows are kept twice. An equal row may be another record, and the marked file may have the last copy of the one that was lost.
To have no doubles instead, move away the data files that have a marker under `unlisted/` before the recovery, and send the lost file's records again.

## How it ended
The proof holds: the marked merge's row may repeat a live one, or be the last copy of the lost file's equal row, and no file says which input a row came from. It is kept, with exit 3.
