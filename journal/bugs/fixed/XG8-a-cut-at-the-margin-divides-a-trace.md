# XG8: A buffer that ends within `Caused by:` cuts the root cause off

- **State:** fixed
- **Found by:** independent testing, before any release had it
- **Caused by:** the fix of [WF5](WF5-half-a-line-holds-a-crash-back.md)
- **Test:** `logparse::tests::stack_traces::a_trace_waits_wherever_a_line_at_its_margin_is_cut`

## How it showed

A followed file ended in a Java trace and `Caused`, and the rest came 4 s later. The cause was a second log, without a level.

## Cause

A half line was tested with the patterns for whole lines.

## Fix

A trace also waits with the start of any of the fixed phrases at its margin, and with what may become a Go function.

## Cost

A trace waits 30 s with a half line of something else that begins alike, such as one word after Go's frames.
