# XG3: A crash whose first line is indented has no level after an earlier stack

- **State:** fixed, but for [some other crashes](../XG3-some-crashes-count-as-the-rest-of-a-stack.md)
- **Found by:** independent testing, before any release had it
- **Caused by:** the fix of [WF4](WF4-a-crash-gets-the-time-of-a-line-hours-before.md) and that of [WF8](WF8-dumps-are-stored-as-errors.md)
- **Test:** `logparse::tests::stack_traces::an_exception_group_is_no_part_of_the_stack_before_it`, `logparse::tests::stack_traces::a_crash_long_after_a_stack_is_not_its_rest`

## How it showed

Python logged a handled exception, and hours later died in a task group. That crash had no level, or vanished into an INFO log that had `stack_info`.

## Cause

A pause closed the log but kept its writer's state, in which any indented line continues the stack. So the crash counted as the rest of a divided trace.

## Fix

The first line of an exception group continues no stack. A writer's state is also forgotten after 30 s of silence by its runtime's times.

## Cost

The rest of a trace that comes over 30 s late in a container's file can be a second error.
