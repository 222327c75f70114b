# N: Equal lines of two writers on a cached clock are left out in silence

- **State:** proved: no fix is possible for what is left, and [the manual](../../docs/deduplication.md#what-cannot-be-decided) states it
- **Test:** `a_match_of_times_that_show_ticks_is_never_silent`, which failed with the fix switched off; `ticks_are_seen_whatever_the_least_gap`, `a_match_in_a_block_whose_neighbours_share_a_time_is_never_silent` and `matches_that_are_strewn_over_a_block_are_never_silent`, whose cases lost acknowledged lines on a real node before the fixes; the limit: `a_run_of_equal_lines_with_certain_times_is_a_retry_whoever_wrote_it`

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

But the silence can be ended wherever a request shows that chance is at work. The match is then counted as rejected.

- **Its block shows the ticks** (`shows_ticks`): all its times lie whole steps of 1 to 17 ms apart, to within 20 ns a step, and two gaps have different numbers of steps, of at most 16. A timer's wake-ups are microseconds off, and do not pass that test.
  At first the least gap was taken for the step. A tester showed that a worker who logs every 10 ms, with gaps of 8 and 12, then lost 99 lines of 100.
- **Two neighbours in its block have the same time,** and none are less than a tick apart. That shows any cached clock to a busy writer, with a timer's jitter too.
- **Its block matches in more than two places** (`may_match_by_chance`). A retry overlaps earlier tries at its ends, but writers that share a clock meet here and there.

An attempt that also went by times which are repeated anywhere in a block, or by any longer gap, was thrown away. Evenly spaced blocks then lost their plain 200, in 12 of 10,362 replies.

## Cost
A true retry of such a block is counted in `partial_success`, and is still stored once. So is a block that comes after three or more of its pieces were stored apart.

## Still open
A block that shows none of that. Its writer logs once at every tick, or the block is short, or its clock is kept by a timer. If another writer has the same resource and scope, and logs the very same line at the same three or more ticks in a row,
those lines are left out with a plain 200. An observed time from a fine clock prevents it, and so does a `service.instance.id` for each writer, or a `log.record.uid` for each log.

No rule can end that and keep the promised plain 200. Forty readings of `CLOCK_REALTIME_COARSE` were 4,000,000 ns apart, but for one at 3,999,999, just as the times of a sender that computes them.
And three readings of a clock that a timer keeps are three times that a fine clock could have given. The same bytes are a retry in one history, which must be acknowledged, and new in the other.

## Review
A second engineer checked the argument, and it holds: the bytes are the same, and a retry may come through any Collector and any node, so its connection tells nothing.
A real timer's jitter would tell it from `CLOCK_REALTIME_COARSE`, but not from a clock that a timer caches, so no test of the spacing cures the class.
Another sent whole and cut retries with fine times to real nodes under faults, after the last three rules were added. Each got a plain 200, and was stored once.

## How it ended
The proof was checked again and holds. Its test now asserts the side that is taken. `stratum_ingest_duplicates_by_time_total` counts every such match. To count them all as rejected would store nothing more, and would report each true retry as a loss.
