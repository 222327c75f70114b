# N: Under `copytruncate` the Collector now and then stores a file again

- **State:** open
- **Found by:** a tester of the fix of CL5
- **Test:** `go::collector::rotation::known_issue_a_shorter_copy_of_under_16_kib_is_read_again`

## How it showed
logrotate rotated 40 busy files 14 times with `copytruncate`. Of 63,218 lines, 159 were doubled and 54 lost. The settings of c796b1d doubled none and lost 1,664 of 64,294. With `create`, each line was there once. Each is one run.

## Cause
Since [CL5](CL5-the-collector-cuts-and-misses-lines.md), `include` has the copy. The Collector knows a file if it begins with all of a saved fingerprint. A copy of under 16 KiB that lacks the last lines that were read does not, and so is read from its start.

## Fix
None was found. A shorter fingerprint narrows the gap, but loses files that begin alike. No setting leaves young files out. Without the copies in `include`, thirty times as many lines are lost.

## Cost
None.

## Still open
All of it. Rotate by renaming.
