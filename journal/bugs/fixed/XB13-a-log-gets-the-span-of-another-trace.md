# XB13: A log gets the span of another trace

- **State:** fixed
- **Found by:** independent testing after 2d182926
- **Test:** `logparse::tests::traces::a_log_has_no_span_of_another_trace`

## How it showed

A log with its own `trace_id` and another trace's `traceparent` had a pair of ids that never existed.

## Cause

Traces and spans were ranked apart: among fields, between a wrapper and its line, between an OTLP log and its body, and among Loki's labels, metadata and line.

## Fix

In each of those, a span that comes with another trace does not count.

## Cost

None.
