# RC4: A lost file that is put back after `--keep-all` is passed over, and deleted

- **State:** fixed
- **Found by:** a tester of c796b1d
- **Test:** `accidents::histories::a_file_that_is_put_back_after_a_recovery_outlasts_the_grace_and_is_taken_in`. It was seen to fail with the server of c796b1d.

## How it showed
The catalog and a new file were lost. After `--keep-all` the file was found and put back. No recovery took it in, and the leader deleted it after the grace.

## Cause
It was below the recovered catalog's floor.

## Fix
A recovery that has doubts accounts only for the files that it saw. Any other is a [stranger](RC2-a-second-sync-is-lost.md), which is kept, and which the next recovery [takes in](../RC3-recover-drops-one-of-two-histories.md).

## Review
A second engineer's 126 random recoveries had restores, syncs of several histories and files that were put back. None left out a record of a sound file, and only those that exited with 3 doubled any.
