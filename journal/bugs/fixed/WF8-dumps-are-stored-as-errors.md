# WF8: Printed stacks and thread dumps are stored as errors

- **State:** fixed, but for `exc_info` below WARNING, which cannot be told from a crash
- **Found by:** independent testing of 2d182926
- **Test:** `logparse::tests::stack_traces::each_languages_stack_trace_is_one_log_with_a_level`

## How it showed

Each call with `stack_info=True`, and each thread of a healthy JVM's dump, was an error. So was each `debug(..., exc_info=True)`.

## Cause

Any frame made an error.

## Fix

`Stack (most recent call last):` and `java.lang.Thread.State:` join the line before them with their frames, and make no error.

The last case stays, and the manual states it. A DEBUG line with `exc_info` and a DEBUG line before a crash are the same text, and to join the one would hide the other, which is WF3.

## Cost

None.
