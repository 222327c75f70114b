# WF7: Lines on stdout cut a stack trace on stderr into several errors

- **State:** fixed
- **Found by:** independent testing of 2d182926
- **Test:** `logparse::tests::crashes::each_log_has_its_own_lines_service_time_and_level_whatever_lies_around_it`

## How it showed

One exception counted as three errors, and Python's last line had no level.

## Cause

Both streams shared one open log.

## Fix

Each has its own. See [one open log for each writer](../../one-open-log-for-each-writer.md).

## Cost

A log may wait up to a second behind one of the other stream.
