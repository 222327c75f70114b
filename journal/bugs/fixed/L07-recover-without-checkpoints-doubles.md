# L07: `recover` without `checkpoints/` doubles records

- **State:** fixed
- **Test:** `accidents::salvage::files::a_merge_that_was_never_committed_is_not_kept_without_a_word`

## How it showed

A node died between an upload and its commit. Within the grace, `catalog/` and `checkpoints/` were lost. `stratum recover` kept that upload beside the file that had its records, and exited with 0.

## Cause

Once the files that an upload shares its inputs or its requests with have been deleted, only a checkpoint says that it was never committed.

## Fix

Each checkpoint is also saved in `spare/`, and a recovery takes the newest sound one of either folder. If both are lost and anything has been deleted, that is a doubt (L03): it changes nothing and exits with 1.
With `--keep-all` it keeps one of two tries of a merge that wrote the same bytes, and drops a merge whose inputs are all among those of a complete one. Any other such upload is kept, [less the rows that other files have if it is marked](../N-an-upload-outlives-its-retry.md), and the exit status is 3.

## Cost

A second PUT of each checkpoint, about 110 bytes a file every four minutes, and one more listing in a takeover, beside the others.

## Review

A second engineer lost, damaged or put back either copy of the checkpoint, or both, at random (see L03). No recovery that exited with 0 doubled a record.
