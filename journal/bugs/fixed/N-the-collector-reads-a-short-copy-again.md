# N: Under `copytruncate` the Collector now and then stores a file again

- **State:** fixed
- **Found by:** a tester of the fix of CL5
- **Test:** `cli::follow::rotation::a_copy_that_is_shorter_than_what_was_read_is_not_stored_again`

## How it showed
logrotate rotated 40 busy files 14 times with `copytruncate`. Of 63,218 lines, 159 were doubled and 54 lost. The settings of c796b1d doubled none and lost 1,664 of 64,294. With `create`, each line was there once. Each is one run.

## Cause
Since [CL5](CL5-the-collector-cuts-and-misses-lines.md), `include` has the copy. The Collector knows a file if it begins with all of a saved fingerprint. A copy of under 16 KiB that lacks the last lines that were read does not, and so is read from its start.

## Fix
None was found. A shorter fingerprint narrows the gap, but loses files that begin alike. No setting leaves young files out. A uid for each line would lose lines of the next file, as [was found before](N-a-line-that-the-collector-reads-again.md).
Without the copies in `include`, far more lines are lost than are now doubled, so that stays. In one run each, of 25,100 lines in 20 files through 12 rotations:

| settings | lost | doubled |
|---|--:|--:|
| of c796b1d, without the copies | 994 | 0 |
| with them, and a poll each second | 15 | 0 |
| with them, and a poll each 200 ms, as now | 9 | 75, which is one file |

## Cost
None.

## Still open
All of it. Rotate by renaming.

## How it ended
[`stratum ingest --follow`](../../following.md) has replaced `file_log` as our way to ship files. The copy takes the label of the file that was seen to be emptied.
