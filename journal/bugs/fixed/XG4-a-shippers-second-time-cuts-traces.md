# XG4: A shipper's second time cuts every stack trace

- **State:** fixed, but for [later lines and ids](../XG4-a-later-line-or-an-id-cuts-a-trace.md)
- **Found by:** independent testing, before any release had it
- **Caused by:** the fix of [WF1](WF1-a-trace-joins-another-services-log.md)
- **Test:** `logparse::tests::stack_traces::neither_a_shippers_own_time_nor_an_older_line_of_another_writer_cuts_a_trace`

## How it showed

With `ingestionTime` on each line of a shipper's JSON, a traceback was four logs, and its exception had no level. A line of another container that was 3 s older cut it too.

## Cause

`time` was sought in a member's name in small letters only, so each line had a writer of its own. And any line closed all logs over a second away, in either direction.

## Fix

Names are compared in any case. An older line closes only its own writer's log.

## Cost

If the clock steps back, a silent stream's log waits for a pause, or for the limit on held logs.
