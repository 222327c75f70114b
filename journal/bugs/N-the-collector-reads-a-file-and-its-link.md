# N: The Collector stores a file's first 16 KiB twice if `app.log` is a link to it

- **State:** open
- **Found by:** a tester of the fix of CL5
- **Test:** `go::collector::rotation::known_issue_a_short_file_and_a_link_to_it_are_both_read`; the way around it: `a_file_whose_link_is_excluded_is_read_once`

## How it showed
A program wrote to `app.log.20270104`, and `app.log` was a link to that, as cronolog and `rotatelogs -L` keep it. Until each file reached 16 KiB, nearly every line was stored twice: 110,100 rows for 58,500 lines. The settings of c796b1d stored each once.

## Cause
Since [CL5](CL5-the-collector-cuts-and-misses-lines.md), `include` has both names. The Collector drops a second name only if its first bytes equal the fingerprint that it saved for the first. Those of a short file that has grown do not, so it is read as a new one.

## Fix
None was found that needs no setting. No pattern tells a link from a file. To drop the lines that are read through a link would lose those of a long file, which is read through the link alone.
Without dated names in `include`, lines are lost at the rotations of logrotate's `dateext`, log4j and Python, which is worse.

## Cost
None.

## Still open
All of it, unless the link is in `exclude`. The settings, the guide and the steps of an upgrade say so.
