# L22: Other people's files under `checkpoints/` are deleted, and half-written files stay for good

- **State:** fixed
- **Test:** `accidents::salvage::files::a_merge_that_was_never_committed_is_not_kept_without_a_word`, `accidents::salvage::control::in_a_folder_strays_are_left_alone_and_half_written_files_are_deleted`

## How it showed

Saving a checkpoint deleted whatever sorted before it in that folder. And a node that was killed while it wrote to a folder left `NAME#1`, whose records outlasted the retention.

## Cause

Paths were compared as text. The library that reads and writes a folder hides its staging files from every listing.

## Fix

A checkpoint or a mark is deleted only if its path is exactly the one that Stratum would give it. Each sweep of a folder deletes, and logs, the staging files of our own names that are older than the grace.

## Cost

A sweep walks a folder twice.

## Review

A second engineer ran both original cases again. They held.
