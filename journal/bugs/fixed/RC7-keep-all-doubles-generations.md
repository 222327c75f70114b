# RC7: `--keep-all` keeps every generation of a backup that was synced more than once

- **State:** fixed
- **Found by:** a tester of c796b1d
- **Test:** `accidents::histories::a_backup_that_was_synced_again_and_again_has_each_record_once`. It was seen to fail with the server of c796b1d.

## How it showed
The last sync read `data/` before a merge and `spare/` after it. The oldest records were then there once for each run.

## Cause
Only the newest checkpoint was read. It lacked a file, so all files were kept, and a lineage names only direct inputs.

## Fix
Up to 16 checkpoints are read, which such a backup has from its earlier runs. A file is left out if one of them accounts for it, and has a sound file for all its times (`drop_older_generations`).
A generation is still doubled, with exit 3, at times for which no later checkpoint is whole: see [what `--keep-all` doubles](../N-keep-all-doubles-records.md).

## Review
A second engineer's 126 random recoveries had restores, syncs of several histories and files that were put back. None left out a record of a sound file, and only those that exited with 3 doubled any.
