# WF6: An `Error:` line vanishes into the warning before it

- **State:** fixed
- **Found by:** independent testing of 2d182926
- **Test:** `logparse::tests::stack_traces::each_languages_stack_trace_is_one_log_with_a_level`

## How it showed

`Warning: ...` and `Error: cannot write ...` were one WARN log. `ERROR: ...` after `print_stack()` was part of an INFO log.

## Cause

A bare `Error:` passed for Node's exception, and any `WORD:` for the end of a traceback.

## Fix

A line whose first word is a level joins only an error, or a traceback that began with `Traceback` and so must end in an exception.

## Cost

A warning that logs Node's plain `Error` on its next line is two logs, of which one is an error.
