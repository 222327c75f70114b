# WF2: A followed crash has no level after a warning

- **State:** fixed
- **Found by:** independent testing of 2d182926
- **Test:** `logparse::tests::crashes::each_log_has_its_own_lines_service_time_and_level_whatever_lies_around_it`, `stack_traces::a_crash_after_a_pause_is_an_error_and_the_rest_of_a_divided_one_is_not`

## How it showed

A program logged a warning and died five seconds later. Its traceback was a log without a level.

## Cause

A line that would have joined a log which was already sent counted as the rest of a divided trace, and those make no second error.

## Fix

It is such a rest only if some of a trace had joined that log. See [one open log for each writer](../../one-open-log-for-each-writer.md).

## Cost

An error whose trace is written over a second after it counts as two.
