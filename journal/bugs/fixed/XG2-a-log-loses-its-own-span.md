# XG2: A log loses its own span if another tracer's id comes first

- **State:** fixed
- **Found by:** independent testing, before any release had it
- **Caused by:** the fix of [XB13](XB13-a-log-gets-the-span-of-another-trace.md)
- **Test:** `logparse::tests::traces::a_span_goes_with_the_trace_of_its_own_tracer_and_its_own_item`

## How it showed

With `xray_trace_id` before `trace_id` and `span_id`, the log had no span. In the other order, a log could still get the span of `x-b3-spanid`, or of another item of a list.

## Cause

The trace beside a span was the first with the same parents. All top-level names have the same, and so had all items of a list.

## Fix

Of the traces beside a span, that of its own tracer counts, as the prefix of its name shows. Each object in a list has its own parents.

## Cost

A short string for each object of a list that is searched.
