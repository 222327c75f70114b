# U05: After a folder's clock steps back, logs without a time are stamped ahead of `now`

- **State:** open
- **Test:** `simulation::suspension::known_issue_logs_are_stamped_ahead_of_now_once_every_clock_has_stepped_back`

## How it showed

A real node on a folder had its wall clock and its files' times set back by 30 minutes. A log without a time, sent 70 s later, was stamped 30 minutes after `now()`.
A search from `now-15m` to `now` was an empty 200. The same search without `to` found the log, and so did SQL's `time > now() - interval '15 minutes'`.

The lead's other half is not reproduced: a run with conditions that came and went once logged "panicked" twice. Its logs were not kept, and it was not repeated.

## Cause

When the bucket's clock goes back by over five minutes, the cluster keeps its own time for the grace, and stamps logs by the later of the two so that none expires early.
A query's `now` follows the node's clock where the bucket's agrees with it, and on a folder the two are one clock.

## Fix

Not attempted yet. Stamping by the machine's clock would cure it, but a clock that is wrongly set back by more than the retention would then lose those logs. Taking the later
time for `now` would hide every log that states the machine's time. The plan is for a range that ends at `now` to end at the later time, and still start from the earlier.

## Cost

None.

## Still open

If the clock of a machine with a folder store is set back by over five minutes, logs that state no time are stamped ahead by as much, for as long as `--grace`. A range that ends at `now`, as the web UI's do, misses the newest of them without saying so. Leave out `to`, end the range in the future, or give logs a time.
