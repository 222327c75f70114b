# N: Equal lines of two writers on a cached clock are left out in silence

- **State:** partly fixed
- **Test:** `a_match_of_times_that_show_ticks_is_never_silent`, which failed with the fix switched off; open: `known_issue_equal_lines_of_two_workers_on_a_cached_clock_are_left_out_in_silence`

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

But the silence can be ended where a block shows the ticks (`shows_ticks`): all its times lie whole steps of 1 to 17 ms apart, to within 20 ns a step, and somewhere 2 to 16 steps apart. No time of such a block is certain,
so a match is counted as rejected. A timer's wake-ups are microseconds off, and do not pass that test.
A first attempt also went by times that are repeated, or by any longer gap. The recorder's evenly spaced blocks then lost their plain 200, in 12 of 10,362 replies.

## Cost
A true retry of such a block is counted in `partial_success`, and is still stored once.

## Still open
A writer that logs at every tick has evenly spaced times. Forty readings of `CLOCK_REALTIME_COARSE` were 4,000,000 ns apart, but for one at 3,999,999. A sender that computes its times has the same, and is promised a plain 200.
A clock that a timer caches has the timer's jitter, and shows no ticks either. In both cases, if two writers have the same resource and scope and log the very same line at the same three or more ticks in a row,
the second's lines are left out with a plain 200. An observed time from a fine clock prevents it, and so does a `service.instance.id` for each writer, or a `log.record.uid` for each log.

## Review
A second engineer checked the argument, and it holds: the bytes are the same, and a retry may come through any Collector and any node, so its connection tells nothing.
A real timer's jitter would tell it from `CLOCK_REALTIME_COARSE`, but not from a clock that a timer caches, so no test of the spacing cures the class.
