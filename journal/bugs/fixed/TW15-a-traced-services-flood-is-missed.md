# TW15: "Find the cause" misses a flood of a traced service's errors outside traces

- **State:** fixed
- **Test:** `tests::a_traced_services_errors_outside_traces_are_a_flood_unless_its_traffic_explains_them` in `stratum-suspects`

## How it showed
Independent testing found it. `pay` has three healthy spans a second, and logs only one error, outside traces: once a minute, and then 50 times a minute for five minutes. Nothing stood out. Without the spans, or without the usual trickle, `pay` is named.

## Cause
[TR6](TR6-a-flood-of-errors-outside-traces.md)'s fix left a gap between its two tests. Lines outside spans that are all errors pass for an operation that always fails, so more of them are a change of mix. And they were counted by the second only if they outnumbered all the service's rows.

## Fix
They are counted by the second if they are most of its lines outside spans. Where its spans outnumber them, their growth is divided by that of the spans, so a busy hour is still no flood.

## Cost
More services are counted by the second, each with a point for every second that was read.

## Checks
The test was seen to fail before the fix. The outside script holds, as do those of TR6, TV1 and TV2.
