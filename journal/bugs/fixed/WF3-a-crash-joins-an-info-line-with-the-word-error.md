# WF3: A crash joins an INFO line that has the word `error`

- **State:** fixed
- **Found by:** independent testing of 2d182926
- **Test:** `logparse::tests::crashes::each_log_has_its_own_lines_service_time_and_level_whatever_lies_around_it`, `logparse::tests::stack_traces::each_languages_stack_trace_is_one_log_with_a_level`

## How it showed

A crash after `INFO done error=None` was stored as INFO, and a mute of `info` rejected it.

## Cause

The joiner sought words, and was not told the line's level.

## Fix

A stated level decides. Words count only for a line that states none.

## Cost

None.
