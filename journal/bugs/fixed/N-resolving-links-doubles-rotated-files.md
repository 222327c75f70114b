# N: The Collector stores rotated files twice if it resolves links

- **State:** fixed
- **Found by:** a tester of the fix of [a file and its link](N-the-collector-reads-a-file-and-its-link.md)
- **Test:** `go::collector::rotation::beside_links_a_file_that_is_renamed_as_it_is_opened_keeps_its_position` and `beside_links_lines_that_are_read_again_under_a_dated_name_are_stored_once`. Both fail with the script and settings of 831e09a

## How it showed
Two ways, with no link anywhere. Of 30,000 renames of files, five had the whole file stored again. And a Collector was killed while it caught up, and `app.log` became `app.log.2027-01-04` before it was back: 5,800 rows for 4,000 lines with fine times.

## Cause
That fix turned on `include_file_path_resolved`. A poll opens a file, takes its position out of its list, and then resolves its name. If the name has gone by then, `file_log` drops the position.
It also gave the lines of dated files another uid, which a line lacks when it is first read under `app.log`.

## Fix
Links are no longer resolved. [The script excludes them](N-the-collector-reads-a-file-and-its-link.md#fix), and takes the exclusion back if one comes to lead to a file that `include` does not match.

## Cost
None of its own.

## Review
A second engineer read the two tests, which differ from the known issues only in that the script sees a real link, and found them as strict.
