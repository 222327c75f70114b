# N: Without checkpoints, a recovery doubles an upload that has outlived its retry

- **State:** no fix exists
- **Test:** `accidents::salvage::uploads::an_upload_that_outlived_its_retry_is_kept_once_without_checkpoints`, `rebuild::tests::an_upload_whose_committed_twin_is_deleted_gives_way_if_it_is_marked`, `a_marked_file_keeps_the_rows_that_no_other_has`, `an_upload_that_has_the_last_copy_of_a_record_gives_way_to_no_equal_one`, `a_request_that_gave_way_to_equal_rows_does_not_count_as_stored`, `last_commit::tests`, `rebuild::chain_tests`, `an_upload_that_outlived_its_retry_is_known_by_its_rows` (which failed on 831e09a as a known issue), `an_upload_without_times_gives_way_to_a_merged_row_that_has_its_id`, `an_upload_with_a_uid_gives_way_to_a_merged_retry_that_has_other_rows` (which failed on 79a50df0 as a known issue), `an_upload_without_a_marker_is_kept_beside_equal_rows`

## How it showed
In the check from outside, seed 54015. 88 batches of spans and of logs with an identity, written in 7 s of a slow bucket and concurrent retries, were each stored once. 70 s later the catalog, `commits/` and both copies of the checkpoint were lost.
`stratum recover --keep-all` exited with 3, and from then on they were there twice.

Two of them had been sent only once, which the judge counts against compaction (B6, B10). Compaction had not doubled them: each was counted once after its ack, and twice only after that recovery.
An ingester whose commit is refused, because another request of the batch has been stored meanwhile, uploads the rest of the batch again. That would explain them, but the bucket was not kept to confirm it.

A merge is such an upload too, and needs no fault. A recovery keeps the flushes since its checkpoint, and sets their merges aside for the grace. The nodes merge those flushes again, and delete them.
With 646a48f, a second recovery without checkpoints then doubled all 4,000 logs of 40 flushes (seed 58330), if `commits/` or `unlisted/` was lost too, or if a plain recovery had come just before.

## Cause
An upload that was never committed waits out the grace, a day. The flush that has the same records is merged, and deleted a quarter of an hour later, and with it go the only ids by which a recovery compares uploads.
Only a checkpoint then said that the upload was not live. Comparing rows is not enough: a live file may have rows that equal older ones by right, as those of equal requests with different keys do.

## Fix
The collector now lists the bucket before it deletes, and not after. Each data file that the catalog does not list, and that can no longer be committed, gets a marker under `unlisted/`. If that fails, no replaced file is deleted.
The upload began before its twin was replaced, so the commit floor that frees the twin has passed it too: it is marked first.

A recovery that has to keep merged files plans without the marked ones. Then it keeps those rows of each that no kept file has an equal row for (`rebuild/unlisted.rs`). This covers merges that were never committed too.
It never drops a marked file unseen, which may be the last copy of some rows. A file without a marker is never cut in this way, so no live file is.

An equal row proves a repeat only while no live file is lost. So while there are markers, each sweep first writes the names of the live data files to `unlisted/live`. `commits/` names the newer ones. Unless that list is there, and all that either names is sound, the markers are ignored.
A request that has lost a row in this way does not count as stored by its upload, so its retry is judged by `ids/` alone. A recovery removes the markers of the files that it lists, and the old list of live files.

The first test finds 40 spans for 20, or 200 logs for 100, without the fix. Seed 54015 was run again, and doubled nothing, with a first version that heeded the markers whatever else was lost.
That version could lose records (see the review). The seed loses `commits/` too, and has not been run again.

**Without `commits/`,** a flush that came after the list may be lost unnoticed. So the list now has its version, and a marked file gives way only with the records that had been stored by then, which are in the list's files.
For a merge those are all. For a flush they are the rows under an id in a segment of `ids/` that was written by that version (`catalog/stored_before.rs`). Such a row must still have an equal one in a file that is kept.

**After a recovery,** the files that it left out had no markers, and there was no list, until the first sweep. That is the likely cause of two doubled batches in seed 56015. A recovery now writes both, just after its checkpoint.
They are what that sweep would write, from the same durable state, so they put no more at risk.
The first test has both cases, and with 646a48f finds 2 logs for 1, and 200 for 100. The simulation of recoveries lost no event on 600 new seeds (70000 to 70599), though it never harms `unlisted/`, and its equal rows are always one record.

**Spans and logs with a uid** need no marker. A recovery in doubt works out their ids from the rows of the merged files that it keeps, and an upload in question gives up each record of such a name, [unless that file is the older](fixed/N-recover-drops-namesakes.md) (`catalog/retried_records.rs`).
That holds whatever else is lost, and however the tries were stamped. It reads those merged files once more. Since rows keep [their deliveries](RC3-recover-drops-one-of-two-histories.md#fix), a flush gives up its other records too, if those files have equal rows for a whole block or for a certain piece of it.

The markers were at first under `data/`, where they misled whatever takes each object there for a data file.

## Cost
The store has a new folder, which earlier builds ignore. Each sweep has one more listing, and each such upload a PUT and a DELETE. Replaced files are deleted only after the sweep's listing, and not while listings fail.
A recovery in doubt reads again the files that share times with a marked one, and keeps up to 128 MiB of hashes of their rows.
While there are markers, each sweep has one more PUT, of about 50 bytes for each live data file.
A recovery makes a PUT for each data file that it leaves out. Commit 646a48f cannot read a list that has a version, and then ignores the markers.

## Still open
With both copies of the checkpoint lost, such an upload U is still kept beside its retry in the cases below, if it is a merge, or if its rows cannot tell: they have no identity, were stamped or changed between tries, or were stored by 831e09a or earlier. In each, one history has U as a first try of the record that the merged file M holds.
The other leaves the same objects, but M's row is another record, and U has the last copy of an acknowledged one. So to drop U there would lose it.

| case | the other history |
|---|---|
| U has no marker: no leader has swept since it arrived, or `unlisted/` is lost too. After an earlier recovery, that goes for all the files that it left out, for a day | U was committed, and is live. (If `commits/` is there, its number of records differs, but does not say which file is the spare one. If `cluster/unknown.json` is there it names U, but nothing shows that no live file is lost, as in the next case) |
| The list of live files is lost, or a file that it names is | U's retry was in the lost file |
| `commits/` is lost too, and no segment from before the last sweep has an id of the row: it has none, `ids/` is lost, or its segment was written or merged during that sweep or since | U's retry came after the last sweep, in a flush that is lost and that nothing names |
| The retry's rows differ from U's: logs that were stamped on arrival, or records that a Collector changed between tries | The id under `ids/` is that of a retry whose file an earlier recovery had to do without, or of U itself, whose entry a damaged catalog had lost. An id says that a record was stored, and not where |

The number of records in `commits/` does not settle the first case. Let two unmarked uploads have as many rows each, all equal to rows of M, and let one of them be live. Either choice leaves the same objects and the same number.

The first case is met in practice, by whoever loses four folders: in seed 58025 of the check from outside, `catalog/`, `checkpoints/`, `spare/` and `unlisted/` were lost after earlier recoveries, and 7,640 logs became 16,040.
Every recovery prepares it, for a day, for all the records that had been merged since its checkpoint. Put the newest checkpoint back from a backup, if there is one, before `--keep-all`.

## Review
A second engineer found four ways to lose a record, and fixed them. Each has a test that was seen to fail without its fix.
- If the live file with an upload's records was lost, an equal record under another key cancelled their last copy. Without `commits/` such a loss cannot be seen, so the markers are then ignored.
- An upload that gave way to an equal record under another key still gave its ids to the new catalog. Its retry was then acknowledged, and not stored.
- A marked merge gave way to flushes that began after it, and so had other records.
- A marker outlasted the recovery that listed its file, so a second recovery could cut a live file.

The rest was checked by reading only. A leader marks only what began below the commit floor of a durable state that does not list it, so neither a commit in flight nor a deposed leader's old state marks a live file.
The exception is a leader that wakes after a recovery has listed an upload, and the next sweep removes that marker. Markers are bounded by the 100,000 unknown objects. `stratum verify` does not list the bucket.

A third engineer read those four fixes, and ran real nodes on a folder with a marked upload, its merged retry, and equal lines under two other keys. Then the catalog and the checkpoints were removed.
`recover --keep-all` kept each record once. With `commits/`, the list of live files, or either live file removed too, it kept the upload whole, and so every record that any file had. A retry after each recovery added nothing.

62a37f9 served, merged, deleted, verified and recovered that store, and left the markers alone. A recovery by this build straight after that kept the upload whole. The markers and the list went once the upload was gone.

By reading: the list is one object that is overwritten, so it does not pile up. A sweep that cannot write it deletes no replaced file, but such a sweep needs to write a checkpoint too, which is larger.
Its write is not fenced, so a deposed leader that wakes can put back an older list until the next sweep. That would hide a lost file only if all files of the older list were still there, and the checkpoints were lost in that time. It was not tried.

A fourth engineer reviewed the move of the markers to `unlisted/` (8b51689), by reading. Writing, listing, parsing and the removal of half-written files all go by the new folder, and no landed build wrote the old one. One comment still named it.
The move has one effect: the folder can now be lost, or put back from a backup, apart from the data files. Its loss costs only doubles. But an old list of live files was trusted beside a current `commits/`, though neither names the files between that list and the last checkpoint,
as with the deposed leader above. Nor did a file count that only one of two leaders' copies of the last commit names. Now a list counts as complete only if it is no older than the checkpoint that the copies rely on, and the files of every copy must be sound.
`last_commit::tests` holds both.

A fifth engineer reviewed those, and the fixes for a lost `commits/` and an earlier recovery. `rebuild::chain_tests` runs random chains of flushes, merges, sweeps and recoveries over equal rows. It loses data files,
and loses or puts back the checkpoint, the markers and the list, each apart. It models `ids/`, `commits/` and the cuts, and runs the real plan. No marker cost a record in 60,000 chains. It found [an older way to lose one](fixed/N-an-old-checkpoint-hides-a-recovered-file.md), which is fixed.

With real nodes (seeds 59300 to 59302) no record was lost. The merges that a recovery had set aside were kept once in all four cases. Two of the open cases showed: three batches were doubled with `unlisted/` lost,
and one with `commits/` lost just after the sweep that deleted its retry. A sweep writes the list before it archives ids, so by reading, the fix for a lost `commits/` may take until the next sweep.

The fix had narrowed `a_request_that_gave_way_to_equal_rows_does_not_count_as_stored` to the upload's own marker, so it no longer showed that no live file is marked, or that the old list goes. It checks both again.

## How it ended
Each case's second history was checked again, and holds. The upload is kept, with exit 3.
