# N: A folder that is moved under load is made again

- **State:** fixed
- **Found by:** a tester of c796b1d, on real processes
- **Test:** `a_write_makes_no_directory`. It tests the write alone. The race showed on c796b1d, with eight writers.

## How it showed
After a few moves, the old path held a stub with one unacknowledged file.

## Cause
A PUT that had passed its check of the folder made every missing directory above its file.

## Fix
Files are written by `store/src/folder_write.rs`, which makes no directory. Those below the store's own are made one at a time, beforehand.

## Cost
None.

## Limits
The catalog's tables of over 10 MiB are still written in the old way.

## Review
A second engineer moved the folder of three loaded nodes away and back ten times, among kills and pauses. It was never made again, and counts were exact.
