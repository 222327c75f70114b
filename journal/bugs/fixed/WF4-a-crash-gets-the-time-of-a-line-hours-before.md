# WF4: A container's crash gets the time of a line from hours before

- **State:** fixed
- **Found by:** independent testing of 2d182926
- **Test:** `logparse::tests::crashes::each_log_has_its_own_lines_service_time_and_level_whatever_lies_around_it`

## How it showed

In a loaded file a crash joined a warning that the runtime had dated three hours earlier, and a search of the last hour missed it.

## Cause

The joiner was not told the runtime's times.

## Fix

Any line that is dated over a second from a log's last line closes that log. See [one open log for each writer](../../one-open-log-for-each-writer.md).

## Cost

A plain file has no such times, so there a crash still takes the time of the line before it.
