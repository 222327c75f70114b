# N: A line that the recommended Collector reads again after a kill is stored twice

- **State:** partly fixed
- **Test:** `go::collector::a_dated_line_that_is_read_again_is_stored_once_for_each_host`; open: `go::collector::known_issue_a_line_without_a_date_that_is_read_again_is_doubled`

## How it showed
A check from outside killed the Collector of `deploy/collector.yaml` six times while it tailed a file. In one run of four, 100 of 13,680 lines were stored twice. None was lost.

## Cause
The Collector saves its position in a file after it has queued the lines. Killed in between, it reads them again, and they got new uids.

## Fix
A line that begins with a date and time gets a uid of the machine's name, the file's path and its offset there. The server also compares its text, which has the time, so no later file of that name can have the same record.

No setting can do the same for other lines. `file_log` shows a line's path, offset and text, but nothing of which file had that path. A line that is read again and the equal line of the next file look alike,
and to give them one uid would lose the banner of every file, or every `OK` of a file that has nothing else. The lines of the first case had no time, so that case still fails.

## Cost
Three more statements for each line of a file. The Collector needs `HOSTNAME`, and without it gives random uids as before. Two Collectors with one `HOSTNAME` would store once a line that both have in the same place, with the same time.

## Still open
If the Collector is killed while it tails a file, it may read the last lines again. Those that do not begin with a date and time are then stored twice. Have the program state the time first, or stop the Collector with SIGTERM.
