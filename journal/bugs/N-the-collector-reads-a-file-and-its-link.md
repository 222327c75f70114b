# N: The Collector stores a file's first 16 KiB twice if `app.log` is a link to it

- **State:** partly fixed
- **Found by:** a tester of the fix of CL5
- **Test:** `go::collector::rotation::lines_with_times_are_stored_once_though_their_file_has_a_link`, `a_dated_file_that_is_overwritten_keeps_the_lines_that_it_repeats`, `a_file_whose_link_is_excluded_is_read_once`; open: `known_issue_a_short_file_without_times_and_a_link_to_it_are_both_stored`, `known_issue_a_link_that_the_script_has_not_seen_doubles_lines_with_times`

## How it showed
A program wrote to `app.log.20270104`, and `app.log` was a link to that, as cronolog and `rotatelogs -L` keep it. Until each file reached 16 KiB, nearly every line was stored twice: 110,100 rows for 58,500 lines. The settings of c796b1d stored each once.

## Cause
Since [CL5](CL5-the-collector-cuts-and-misses-lines.md), `include` has both names. The Collector drops a second name only if its first bytes equal the fingerprint that it saved for the first. Those of a short file that has grown do not, so it is read as a new one, and again after each quiet minute. With a name such as `app-2027-01-04.log`, the settings of c796b1d had the same fault.

## Fix
Both readings give a line the same uid, in the first megabyte of a file whose real name has a date. It is made of the machine, that name, the offset, and the last line of the batch that began with a time. Rotation does not reuse such a name. The first test fails with the settings of 79a50df. The case that showed the bug has lines without times, and still doubles them.

## Cost
A dated file that is overwritten loses a line that repeats in the same place with the same time, and the equal lines without times after it.
[Rotated files can be stored twice](N-resolving-links-doubles-rotated-files.md), so the fix is on only where `collector.sh` finds such a link as it starts.

## Still open
Lines without times, files without a date in their names, and links that the script has not seen, unless the link is in `exclude`. Without the time in the uid, a job that overwrites its file of the day would lose the lines that it repeats.
No pattern tells a link from a file. To drop the lines that are read through a link would lose some, since the two readers swap positions.
Without dated names in `include`, lines are lost at the rotations of logrotate's `dateext`, log4j and Python, which is worse.

## Review
A second engineer renamed files while they were polled, and after a kill. [Both doubled lines](N-resolving-links-doubles-rotated-files.md) on machines that had no link.
