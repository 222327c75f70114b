# XB1: Python's tracebacks over syslog are cut into lines

- **State:** fixed
- **Found by:** independent testing after 2d182926
- **Test:** `syslog::frames::tests::a_message_that_ends_in_a_nul_keeps_its_line_breaks`

## How it showed

Ten calls through `SysLogHandler` were 30 logs. The lines of each traceback belonged to the service `syslog`, and had no level.

## Cause

Any line break ended a message, though the sender ends its messages in a NUL.

## Fix

Unless a connection's last message ended otherwise, a line break ends a message only if no NUL ends it before the next line that begins with a priority. A connection's first message waits for a pause to show which.

## Cost

The first message of a connection is still cut if its sender pauses within it.
