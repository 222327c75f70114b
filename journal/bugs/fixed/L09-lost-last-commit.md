# L09: The last commit is lost unnoticed, and its file is deleted

- **State:** fixed
- **Test:** `simulation::scenarios::a_catalog_that_lacks_only_its_last_commit_gets_it_back`

## How it showed

Every node died within a second of an ack, and `catalog/` then lacked its last log object. The store started without a word, answered without those records, and deleted their file after the grace.

## Cause

No ack waited for the high-water mark, so for up to a second only the catalog's own log knew of a commit.

## Fix

The first attempt made every ack wait for the mark. A mark can only be written after its version is durable, so that doubled the time of a commit, and `a_bucket_that_is_very_slow_is_not_taken_for_a_silent_one` failed.

Now the operations of each version are written to `commits/` *beside* the log's write, and nothing is published until both are durable (`catalog/src/leader/commit_copy.rs`). A new leader that finds a copy one version ahead of the log
applies its operations again. That is right whether the write was lost or a crash cut it short, since a commit without an answer may always be applied late. A copy that is further ahead makes it refuse the catalog as older.

## Cost

One more PUT and one DELETE for each version of the catalog, which is about $13 a month on S3 for each version a second (computed). A commit takes the slower of two PUTs, and its ids are uploaded twice, with up to 16 kB of files' names.
A takeover makes one more listing, beside the others, and if the old leader died in a write, one more read and write. While the bucket refuses deletes, the copies [pile up](N-copies-of-commits-pile-up.md).

## Review

A second engineer put two deposed leaders' copies beside the true one. The right one is applied again, which the test now checks. But tidying could delete the true one: see [N-deposed-leaders-copy](N-deposed-leaders-copy.md).
The copies' PUTs were missing from [the sizing](../../../docs/sizing.md), and come to $100 to $200 a month (computed).
