# N: The Collector stores rotated files twice if it resolves links

- **State:** partly fixed
- **Found by:** a tester of the fix of [a file and its link](N-the-collector-reads-a-file-and-its-link.md)
- **Test:** `go::collector::rotation::a_file_that_is_renamed_as_it_is_opened_keeps_its_position`, `lines_with_fine_times_that_are_read_again_under_a_dated_name_are_stored_once`; open: `known_issue_beside_links_a_file_that_is_renamed_as_it_is_opened_is_read_again`, `known_issue_beside_links_lines_that_are_read_again_under_a_dated_name_are_doubled`, which are the same tests with the former setting

## How it showed
Two ways, with no link anywhere. Of 30,000 renames of files, five had the whole file stored again. And a Collector was killed while it caught up, and `app.log` became `app.log.2027-01-04` before it was back: 5,800 rows for 4,000 lines with fine times.

## Cause
That fix turned on `include_file_path_resolved`. A poll opens a file, takes its position out of its list, and then resolves its name. If the name has gone by then, `file_log` drops the position.
It also gave the lines of dated files another uid, which a line lacks when it is first read under `app.log`.

## Fix
Links are resolved, and so that uid is given, only if `STRATUM_HAS_LINKS` is true. `collector.sh` sets it if `include` finds a file under two names. Both cases were run again, and hold.

## Cost
A link that is made after the start, or that a Collector without the script meets, doubles its file's first 16 KiB again, unless the variable is set by hand.

## Still open
Both faults remain on a machine that has such a link, unless that is in `exclude` and the variable is `false`.
The script could exclude the links itself, but one may later lead to a file that `include` does not match, such as `app.log.20270104.1`, whose lines would then be lost.
