# N: `recover` doubles a request that was retried across the upgrade from e3ae1b8

- **State:** ended: [rolling upgrades begin at 9246220c](../../feature-level.md#what-was-deleted)
- **Test:** `accidents::salvage::uploads::an_upload_of_e3ae1b8_that_was_retried_after_the_upgrade_is_kept_once`, `known_issue_an_upload_of_e3ae1b8_whose_retry_was_cut_is_doubled_without_commits`, `rebuild::tests::a_legacy_try_that_was_never_committed_is_left_out_or_doubted`, `file_ids::tests::a_legacy_file_repeats_only_the_rows_that_a_newer_one_holds`

## How it showed
In a check from outside. A node of e3ae1b8 uploaded a request and was stopped before its commit. After the upgrade the retry was stored, once. `stratum recover` then kept both files, and exited with 0.
After the first fix, the same check lost `commits/` too. `--keep-all` then kept both, and exited with 3.

## Cause
Uploads are compared by their ids, and [those were redefined](../../record-ids.md).

## Fix
No leader that writes `commits/` has ever added a file of e3ae1b8. So a copy that names all live files tells for good whether such a file was committed, and one that was not is left out.
The copies of 62a37f9 name only some files. Beside those, or without any, such an upload is a doubt.

An ingester works out the old ids of each request anyway, to ask the leader about them. A flushed file now keeps them beside the new ones. `--keep-all` ranks the files of e3ae1b8 after the others,
and leaves out a row of theirs only if a newer file holds it at the same place under the same old id.

## Cost
A flushed file has one more id for each request until it is merged, and one more for each record in the hour after that upgrade. They are in a new field of its lineage, which 62a37f9 skips.

## Still open
If `commits/` or anything else is lost with the catalog, `--keep-all` still keeps both tries where the retry's file lacks the old ids:

- 62a37f9 stored the retry; or
- the retry was cut, regrouped or encoded anew, and the leader had no old ids of records by then, as from an hour after the upgrade.

It exits with 3. The old upload must still be in the bucket, and above the checkpoint's commit floor, so with a checkpoint this is possible only in the first quarter of an hour after the upgrade.

Neither file's ids can be made from the other's rows. The old ones hash the bytes as they were sent. Both kinds are keyed by the idempotency key, which is stored nowhere.
So two such files with equal rows may be two tries of one request, or two requests with different keys that were both acknowledged, and nothing in the bucket tells which. Comparing rows would lose the second request.

These two histories leave buckets that differ only in hashes, which cannot be checked without the keys:

1. e3ae1b8 uploads a request with the key `k` and is stopped before its commit. The client sends it again in two halves, which are stored. Each row is one record.
2. e3ae1b8 commits that request and acknowledges it. After the upgrade, two requests with other keys have the same rows. Each row is two records, and the old file has the only copy of one of them.

Only the catalog and `commits/` differed, and both are lost. So no recovery can be right in both. Nor could a later build write more for the first kind of retry, which 62a37f9 has stored already.
For the second, ingesters could work out the old ids of every record for ever. That would cost every write of every store, for an upload that can exist only until a day after an upgrade, and was not done.

## Review
A second engineer reran the first case with real nodes of both releases: 100 rows before the recovery, and 100 after.

Another saw the first and the last test fail without the old ids in flushed files (200 rows for 100), and found a way to lose a record. e3ae1b8 gave one id to equal spans, or equal pairs of logs, in one block, and stored them all.
A newer file that held one of them cancelled them all. Each row now cancels one. The last test has these cases, and fails without that.
A third engineer read this change, and found no fault. Equal records of one request get different places under their id, in the same way when rows are added and when they are looked up, so it cancels no more rows than the other file has.

## How it ended
New files no longer hold the old ids. With `commits/`, such an upload is still left out. Without, it is kept beside its retry, with exit 3. It is gone after a day under any later release.
