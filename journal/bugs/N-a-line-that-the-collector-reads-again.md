# N: A line that the recommended Collector reads again after a kill is stored twice

- **State:** partly fixed
- **Test:** `go::collector::a_dated_line_that_is_read_again_is_stored_once_for_each_host`; open: `go::collector::known_issue_a_line_without_a_date_that_is_read_again_is_doubled`, `known_issue_a_file_that_is_made_anew_within_a_second_loses_its_equal_line`

## How it showed
A check from outside killed the Collector of `deploy/collector.yaml` six times while it tailed a file. In one run of four, 100 of 13,680 lines were stored twice. None was lost.

## Cause
The Collector saves its position in a file after it has queued the lines. Killed in between, it reads them again, and they got new uids.

## Fix
A line that begins with a date and time gets a uid of the machine's name, the file's path and its offset there. The server also compares its text, which has the time, so a later file of that name has other records. Years before 2020 and `Jan  1` do not count as dates, since a machine without a clock starts there each time.

No setting can do the same for other lines. `file_log` shows a line's path, offset and text, but nothing of which file had that path. A line that is read again and the equal line of the next file look alike,
and to give them one uid would lose the banner of every file, or every `OK` of a file that has nothing else. The lines of the first case had no time, so that case still fails.

## Cost
With [the fix for retries](N-a-retry-to-the-collector-is-doubled.md), the Collector takes 36 to 39 µs of CPU for a dated line and 32 to 34 for another, where 62a37f9's file took 17 to 19 (200,000 lines, three runs each, alternately, on a busy machine).
The Collector needs `HOSTNAME`, and without it gives random uids as before. Two Collectors with one `HOSTNAME` would store once a line that both have in the same place, with the same time.

## Still open
If the Collector is killed while it tails a file, it may read the last lines again. Those that do not begin with a date and time are then stored twice. Have the program state the time first, or stop the Collector with SIGTERM.

If a file is replaced by one that has a line with the same time and text at the same offset, that line is stored once. That takes two files within a second, or a clock that repeats itself. Leave `HOSTNAME` unset on such a machine.

## Review
A second engineer tailed 25,000 equal dated lines, slow appends, CRLF, invalid UTF-8 and split lines, and none was lost. But a file that was made anew with `Jan  1 00:00:05` or `1970-01-01` lost its first line,
as it would at each boot (`the_lines_of_each_start_of_a_machine_without_a_clock_are_kept`). That is mended. The loss for other times that repeat came with the fix, and stays: it is far rarer than a kill.
