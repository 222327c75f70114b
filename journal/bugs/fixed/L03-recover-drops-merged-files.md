# L03: `recover` leaves out a merged file whose inputs are gone

- **State:** fixed
- **Test:** `accidents::salvage::files::a_merged_file_is_kept_if_one_of_its_inputs_is_lost_or_damaged`, `rebuild::tests::`, and `check_with_more_lost` in every run of the simulation

## How it showed

With a checkpoint from a backup, or with one already merged flush lost or damaged, `stratum recover` exited with 0. The merged file, which held the only copy of the records, was deleted after the grace.

## Cause

The rebuild passes over every merge since the checkpoint, because its inputs must still be there. It never looked whether they were.

## Fix

The premise is checked, and each breach is a *doubt* (`catalog/src/rebuild/`):

- every input of a merge that is passed over is downloaded, and all its checksums are verified;
- every data file of the checkpoint must be in the bucket;
- the last commit's copy names the newest 512 unmerged flushes, which must be there, and the number of records, which the files must reach.

With any doubt, `recover` changes nothing, names the files and exits with 1. `--keep-all` is the way forward, and exits with 3. It keeps each merged file that has a lost input. The inputs that remain are dropped only if the merge's outputs
add up to the rows of its inputs, which a merged file's lineage now records. Otherwise [their rows are compared](../N-keep-all-doubles-records.md). If a file of the checkpoint is lost and others may hold its rows, the checkpoint is not used. Damaged files that are left out are copied to `damaged/`.

The simulation rebuilds at every fifth step with an older checkpoint or none, and with a merged input lost or damaged. Nothing may be lost, nor doubled without a doubt. It failed the first version of this fix,
which took a damaged merged file for replaceable though its own inputs were gone.

## Cost

One more field in a merged file's lineage. A recovery also reads the older inputs of the last minutes' merges. One that used to exit with 0 and name a damaged or missing file now needs `--keep-all`.

## Review

A second engineer killed a node under writes and retries, and then lost, damaged or put back from a backup a random mix of `catalog/`, `cluster/`, `checkpoints/`, `spare/`, `commits/`, `ids/` and `watermark/`, and one time in four lost or damaged a data file.
Each of 60 runs recovered, wrote more and did all that again, on S3 or a folder; 21 began with a store written by e3ae1b8. The 83 recoveries that exited with 0 lost and doubled nothing. The other 37 all went through with `--keep-all`, and none of those had lost only `catalog/`.
With the checkpoint's indexes and rollups gone, answers were right too. With the fallback on merged files taken out, the unit tests and the simulation fail.

One limit was not written down, and now is, also in the command's output. Without a current `commits/`, nothing names a flushed file that is in no checkpoint or merge yet, so [its loss is not noticed](N-a-flush-lost-with-the-commits.md).
