# N: Without checkpoints, a recovery doubles an upload that has outlived its retry

- **State:** partly fixed
- **Test:** `accidents::salvage::an_upload_that_outlived_its_retry_is_kept_once_without_checkpoints`, `rebuild::tests::an_upload_whose_committed_twin_is_deleted_gives_way_if_it_is_marked`, `a_marked_file_keeps_the_rows_that_no_other_has`, `known_issue_an_upload_whose_retry_has_other_rows_is_doubled_without_checkpoints`, `known_issue_an_upload_whose_committed_twin_is_deleted_is_doubled_without_a_marker`

## How it showed
In the check from outside, seed 54015. 88 batches of spans and of logs with an identity, written in 7 s of a slow bucket and concurrent retries, were each stored once. 70 s later the catalog and both copies of the checkpoint were lost.
`stratum recover --keep-all` exited with 3, and from then on they were there twice.

Two of them had been sent only once, which the judge counts against compaction (B6, B10). Compaction had not doubled them: each was counted once after its ack, and twice only after that recovery.
An ingester whose commit is refused, because another request of the batch has been stored meanwhile, uploads the rest of the batch again. That would explain them, but the bucket was not kept to confirm it.

## Cause
An upload that was never committed waits out the grace, a day. The flush that has the same records is merged, and deleted a quarter of an hour later, and with it go the only ids by which a recovery compares uploads.
Only a checkpoint then said that the upload was not live. Comparing rows is not enough: a live file may have rows that equal older ones by right, as those of equal requests with different keys do.

## Fix
The collector now lists the bucket before it deletes, and not after. Each data file that the catalog does not list, and that can no longer be committed, gets a marker under `data/unlisted/`. If that fails, no replaced file is deleted.
The upload began before its twin was replaced, so the commit floor that frees the twin has passed it too: it is marked first.

A recovery that has to keep merged files plans without the marked ones. Then it keeps those rows of each that no kept file has an equal row for (`rebuild/unlisted.rs`). This covers merges that were never committed too.
It never drops a marked file unseen, which may be the last copy of some rows. A file without a marker is never cut in this way, so no live file is.

The first test finds 200 logs for 100 without the fix. Seed 54015 was run again with it: of 1,321,425 acknowledged records none was lost, and none with an identity doubled. That run was under a load of over 100, had the same loss of the checkpoints, and had no merge of summaries.
The small form of the case (`orphans`, seed 54121) has each line once after all four losses.

## Cost
The store has a new folder, which earlier builds ignore. Each sweep has one more listing, and each such upload a PUT and a DELETE. Replaced files are deleted only after the sweep's listing, and not while listings fail.
A recovery in doubt reads again the files that share times with a marked one, and keeps up to 128 MiB of hashes of their rows.
If a live file is lost too, and a marked file has its rows, then a row of those that equals one of a third file in every column is taken for a repeat.

## Still open
With both copies of the checkpoint lost, such an upload is still kept beside its retry:
- if the retry's rows differ from it: logs that state no time and were stamped on arrival, or records that a Collector changed between tries. The ids that would match them are gone with the flush, or are under `ids/`, where nothing ties them to a file that is still there;
- if it has no marker: no leader of this build has swept since it arrived, or `data/unlisted/` is lost too. Then the data files are the same as if it were live;
- if it has over 16,777,216 rows.

## Review
None yet.
