# N: Without checkpoints, a recovery doubles an upload that has outlived its retry

- **State:** partly fixed
- **Test:** `accidents::salvage::an_upload_that_outlived_its_retry_is_kept_once_without_checkpoints`, `rebuild::tests::an_upload_whose_committed_twin_is_deleted_gives_way_if_it_is_marked`, `a_marked_file_keeps_the_rows_that_no_other_has`, `an_upload_that_has_the_last_copy_of_a_record_gives_way_to_no_equal_one`, `a_request_that_gave_way_to_equal_rows_does_not_count_as_stored`, `known_issue_an_upload_that_outlived_its_retry_is_doubled_without_checkpoints_and_commits`, `known_issue_an_upload_whose_retry_has_other_rows_is_doubled_without_checkpoints`, `known_issue_an_upload_whose_committed_twin_is_deleted_is_doubled_without_a_marker`

## How it showed
In the check from outside, seed 54015. 88 batches of spans and of logs with an identity, written in 7 s of a slow bucket and concurrent retries, were each stored once. 70 s later the catalog, `commits/` and both copies of the checkpoint were lost.
`stratum recover --keep-all` exited with 3, and from then on they were there twice.

Two of them had been sent only once, which the judge counts against compaction (B6, B10). Compaction had not doubled them: each was counted once after its ack, and twice only after that recovery.
An ingester whose commit is refused, because another request of the batch has been stored meanwhile, uploads the rest of the batch again. That would explain them, but the bucket was not kept to confirm it.

## Cause
An upload that was never committed waits out the grace, a day. The flush that has the same records is merged, and deleted a quarter of an hour later, and with it go the only ids by which a recovery compares uploads.
Only a checkpoint then said that the upload was not live. Comparing rows is not enough: a live file may have rows that equal older ones by right, as those of equal requests with different keys do.

## Fix
The collector now lists the bucket before it deletes, and not after. Each data file that the catalog does not list, and that can no longer be committed, gets a marker under `unlisted/`. If that fails, no replaced file is deleted.
The upload began before its twin was replaced, so the commit floor that frees the twin has passed it too: it is marked first.

A recovery that has to keep merged files plans without the marked ones. Then it keeps those rows of each that no kept file has an equal row for (`rebuild/unlisted.rs`). This covers merges that were never committed too.
It never drops a marked file unseen, which may be the last copy of some rows. A file without a marker is never cut in this way, so no live file is.

An equal row proves a repeat only while no live file is lost. So while there are markers, each sweep first writes the names of the live data files to `unlisted/live`. `commits/` names the newer ones. Unless both are there, and all that they name is sound, the markers are ignored.
A request that has lost a row in this way does not count as stored by its upload, so its retry is judged by `ids/` alone. A recovery removes the markers of the files that it lists, and the old list of live files.

The first test finds 40 spans for 20, or 200 logs for 100, without the fix. Seed 54015 was run again, and doubled nothing, with a first version that heeded the markers whatever else was lost.
That version could lose records (see the review). The seed loses `commits/` too, so the fix as it stands does not cover it, and it has not been run again.

The markers were at first under `data/`, where they misled whatever takes each object there for a data file.

## Cost
The store has a new folder, which earlier builds ignore. Each sweep has one more listing, and each such upload a PUT and a DELETE. Replaced files are deleted only after the sweep's listing, and not while listings fail.
A recovery in doubt reads again the files that share times with a marked one, and keeps up to 128 MiB of hashes of their rows.
While there are markers, each sweep has one more PUT, of about 50 bytes for each live data file.

## Still open
With both copies of the checkpoint lost, such an upload is still kept beside its retry:
- if `commits/` is lost too, as in seed 54015. The retry may then have come after the last sweep, in a flush that is lost and that nothing names. The upload would have its last copy, and an equal row elsewhere be another record;
- if the retry's rows differ from it: logs that state no time and were stamped on arrival, or records that a Collector changed between tries. The ids that would match them are gone with the flush, or are under `ids/`, where nothing ties them to a file that is still there;
- if it has no marker: no leader of this build has swept since it arrived, or `unlisted/` is lost too. Then the data files are the same as if it were live;
- if a file that was live at the last sweep is lost or damaged too, since an equal row may then be another record;
- if no leader has swept since an earlier recovery, which removes `unlisted/live`. That is the likely cause of two doubled batches in seed 56015;
- if it has over 16,777,216 rows.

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
