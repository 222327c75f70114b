# N: Equal lines of two writers on a cached clock are left out in silence

- **State:** open
- **Test:** `known_issue_equal_lines_of_two_workers_on_a_cached_clock_are_left_out_in_silence`

## How it showed
Two processes read `CLOCK_REALTIME_COARSE`, which advances every 4 ms and has digits down to the nanosecond. Each noted a time about every 4 ms for 5 s, and made a block each second.
Those times were given to `dedup` as logs with one body and one resource; no node was run. Of 2,412 logs it left out 888, and counted only 171 of those as rejected.
At a line every 20 ms it left out 18 of 495, and counted all 18. Each is one run.

## Cause
[The rule](../../docs/guarantees.md#acknowledged-means-durable-once) takes three different times with nanoseconds for certain, since two readings of a fine clock hardly ever agree.
But all who read a cached clock within one tick get the same nanosecond. So a run of one writer's lines can equal a run of the other's, and passes for a piece of a retry.

## Fix
None can keep these lines. In one history a block is stored, and a Collector sends a piece of it again. In the other, a second writer logs that line at those ticks. The node gets the same bytes,
and one history wants the rows once and the other twice.

The silence could be ended only by a weaker promise: counting a match as rejected whenever its times are about a multiple of some tick apart. A program that logs on a timer has such times too,
and the guarantees promise its retries a plain 200. That was not built.

## Cost
None.

## Still open
If two writers have the same resource and scope, read the same cached or coarse clock whose times have digits below the microsecond, and log the very same line at the same three or more ticks in a row,
the second's lines are left out with a plain 200. So is a whole block that has the same lines at the same ticks as the first's, in any order. An observed time from a fine clock prevents it, and so does a `service.instance.id` for each writer, or a `log.record.uid` for each log.

## Review
A second engineer checked the argument, and it holds: the bytes are the same, and a retry may come through any Collector and any node, so its connection tells nothing.
A real timer's jitter would tell it from `CLOCK_REALTIME_COARSE`, but not from a clock that a timer caches, so no test of the spacing cures the class.
