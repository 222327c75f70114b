# IN17: The supplied Collector takes the times of a coarse clock for certain

- **State:** fixed
- **Test:** `go::collector::the_collector_takes_no_times_of_a_coarse_clock_for_certain`

Found by independent testing. Two workers read a clock that ticks every 4 ms, and sent equal batches. Four of eight logs were stored.

**Cause.** The rule for certain times has a second definition in `transform/programs`, which lacked `shows_ticks`. The definition cannot be shared, since the Collector must name a batch before it is queued.

**Fix.** It now has that exception too. It goes by the gaps between neighbours, where a node sorts the times first, so the two can differ for a batch that is out of order.

**Turned down.** To require two times within 0.9 ms is one statement. It would double the retries of every quiet program, which the manual promises to store once.

**Cost.** Seven more statements for each log. The search for a tick ends at the first gap that fits none. With [IN18](IN18-the-collector-empties-a-deep-value-with-a-nan.md) and [CV27](CV27-the-collector-drops-large-or-early-logs.md), the Collector's CPU time for a short log rose from 48 to 63 µs, and with masking from 56 to 80 (one run of 20,000 logs, on a busy machine).

The test failed before the fix and passes after it. So does the script that first showed the bug.
