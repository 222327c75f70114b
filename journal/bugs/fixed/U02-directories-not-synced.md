# U02: A new store's parent, and a directory that another thread made, are not synced

- **State:** fixed
- **Test:** `folder::tests::every_directory_above_a_file_is_synced_whoever_made_it`

## How it showed

It was read in the code. No power cut was staged: the test sees which directories are synced.

## Cause

The folder was created without syncing the directories above it. A PUT synced only the directories that it had created itself.

## Fix

Opening a folder syncs every directory above it. Before a process first writes below a directory, it syncs that directory's parent, whoever made it.

## Cost

One sync for each directory in the life of a process.

## Review

A second engineer read the change, and found nothing to add. No further case was run.
