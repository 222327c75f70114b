# N: `stratum ingest` doubles a line without a year once its file has grown for eleven months

- **State:** open
- **Test:** `cli::files::known_issue_a_line_without_a_year_is_doubled_once_its_file_has_grown_for_a_year`

## How it showed
Found while fixing E03. A syslog line of June 2024 is loaded. The file is still being written in June 2025, and the next run stores that line again, in 2025.

## Cause
The year is guessed for each line, from the file's time of modification, and a log's time is part of its identity.

## Fix
Not fixed. Counting the turns of the year along the file was worked through and dropped: one boot with the clock at 1 January looks like such a turn, and would then move, and so double, every line before it.
What is left to try is to note the first guess for each file, or to have the node leave the time out of the identity of such logs. The node does that for a time sent as the observed time, but then the opening lines of two years' files, if equal, would be stored once.

## Cost
None.

## Still open
If a file whose lines state no year (syslog, glog) is not rotated for eleven months, or is copied that much later without its time of modification, `stratum ingest` takes its oldest lines for this year's, and stores them again. Rotate such files, and copy them with `cp -p`.
