# N: When a clock that was set back is believed, searches miss the logs that were stamped meanwhile

- **State:** fixed
- **Found by:** a tester of the fix of WR10, on real processes
- **Test:** `accidents::present::no_log_is_missed_in_silence_once_a_clock_that_was_set_back_is_believed`. The case that showed the bug missed logs without the fix.

## How it showed
A folder's clock was set back by an hour. When the grace ended, a search up to `now` lacked 781 of 1,272 logs without a time, and was not stale.

## Cause
Until then logs are stamped by the cluster's own time, which is the later. When that gave way, the leader remembered only the time of the step, a grace before.

## Fix
It remembers the time that it gives up, too (`ClusterClock::observe`). So a range that ends at `now` reaches those logs, or its answer is stale.

## Cost
None.

## Review
A second engineer read the change, and found no fault. It was not tried on real nodes again.
