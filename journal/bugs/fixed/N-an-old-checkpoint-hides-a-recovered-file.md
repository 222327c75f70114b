# N: A checkpoint from before a recovery hides the files that the recovery listed

- **State:** fixed
- **Test:** in `catalog`, `catalog::recovering::tests::a_checkpoint_from_before_a_recovery_hides_no_file_that_it_listed`

## How it showed
In the review of [the markers](../N-an-upload-outlives-its-retry.md), in 6 of 10,000 random chains of recoveries (`rebuild::chain_tests`). It was not run with real nodes.

1. An upload U is never committed, and falls below the commit floor of a checkpoint. That checkpoint is backed up.
2. The catalog and the checkpoints are lost. `stratum recover --keep-all` lists U. The client's retry is acknowledged by U's ids, so U has the only copy.
3. They are lost again, and the operator puts the old checkpoint back. `--keep-all` passes over U, and over any merge of it. Its records are gone, though a sound file holds them.

## Cause
A rebuild takes a file that is below a checkpoint's floor, and not in it, for one that can never be live. That holds within one catalog. A recovery without that checkpoint can list such a file.

## Fix
A recovery skips 2<sup>30</sup> versions, so it shows whether one came after a checkpoint. The files of such a checkpoint are now ignored, as if it were lost. Its ids and settings are still used.
The exception is a recovery that may have been killed before it saved its own checkpoint. Its copy under `commits/` is then the last, and now says that a recovery wrote it. No node has acknowledged anything since.

That takes some trace of a version since the recovery: a copy, the high-water mark, the lease or a file's name. With none left, the bucket is as if [all but `data/` had been put back](N-file-names-lag-behind-commits.md#still-open), and the checkpoint is trusted.

The test keeps one file of two without the fix. With the rule in their model, 50,000 further chains lost no record.

## Cost
Such a recovery reads every data file, and may double what any recovery without a checkpoint does. A recovery's copy under `commits/` has one more field, which earlier builds pass over.
If a recovery by 646a48f was killed just before its checkpoint, this build does without the checkpoint too, and may need `--keep-all`.

## Review
A second engineer could not break it on real nodes. 16 stores were each written to, sent retries and recovered five times. Each time `catalog/` was lost with a random mix of other folders. In 54 of the 80 an older copy of the checkpoints was put back,
and in 29 a first attempt was sent SIGKILL. No record was lost, and none was doubled with an exit of 0. Nine recoveries doubled some and exited with 3, and each of those [had lost `unlisted/` too](../N-an-upload-outlives-its-retry.md#still-open).
No upload was deliberately left uncommitted, so those runs need not have met the case above.
