# N: `stratum ingest` stores once the lines with which two generations of a file begin alike

- **State:** open
- **Test:** `cli::files::known_issue_two_generations_that_begin_with_equal_bytes_share_those_lines`

## How it showed
`backup-20270101.log` and `backup-20270102.log` each hold `backup failed`, without a time. One line is stored. Before E03's fix each date made another service, so both were, and every file that was rotated with a date was doubled.

## Cause
A line is known by its file's name before rotation and by the text up to its end.

## Fix
None is possible from names and text alone. In one history `backup.log` is loaded, is rotated to `backup-20270101.log`, and is loaded again. In another that file is a new day's, with the same bytes.
The runs see the same, and one history wants one row and the other two. The fix of E03 is kept, since the bug that it cures doubled whole files on every rotation.
Left to try: notes on the loading machine of each file's inode and time of birth, which would tell most such cases apart.

## Cost
None.

## Still open
If two generations of one file, such as `backup.log.1` and `backup.log`, begin with lines that are equal to the byte, as a banner or lines without a time can be, `stratum ingest` takes them for a copy and stores them once. Pipe such a file, or have its lines state a time.
