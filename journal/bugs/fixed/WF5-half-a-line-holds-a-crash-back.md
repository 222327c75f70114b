# WF5: The follower holds a crash back for an unrelated half line

- **State:** fixed
- **Found by:** independent testing of 2d182926
- **Test:** `logparse::tests::stack_traces::a_stack_trace_waits_only_with_a_half_line_of_its_own`, `cli::follow::crashes::a_crash_does_not_wait_for_half_a_line_of_something_else`

## How it showed

A container printed `Loading... ` on stdout and died. Its traceback on stderr waited an hour with that half line.

## Cause

Any trace waited with any unfinished line, in a follower and in a load.

## Fix

A trace waits only with a half line of its own stream that would join it, and in a follower for 30 s at most.

## Cost

A trace that a buffer cuts for longer, or within a word such as `Caused`, becomes two logs.
