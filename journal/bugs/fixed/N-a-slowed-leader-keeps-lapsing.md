# N: A leader whose bucket suddenly slows down keeps lapsing

- **State:** fixed
- **Test:** `simulation::sickness::a_leader_whose_bucket_slows_down_at_once_does_not_keep_lapsing`, `a_leader_whose_bucket_has_slowed_down_stays_fresh`

## How it showed
In the simulation. The leader's round trip to the bucket rose at once to between 0.6 and 1 s, and no other node could lead. In 13 runs of 300, a read that must not be stale still failed after 25 s.
In the run that was traced, the leadership was valid for 0.7 s in every 1.8 s, for as long as the bucket stayed slow.

## Cause
A renewal that lands while the leadership has lapsed counts only after a probe of the bucket's conditions, during which the lease is not read. After that probe the next renewal was due, and left before any read.
So it too landed in a lapse, and needed a probe.

## Fix
After such a probe a read leaves first, and the next renewal 200 ms later.

## Cost
That one renewal is late by 200 ms, or by a round trip if those take over 0.9 s. The lease may then stay unchanged for long enough that a standby takes it.

## Review
A second engineer wrote the second test, for round trips of 0.5 to 1.6 s, and saw both fail with the fix taken out. The fix only delays a renewal, so it lengthens no validity.

In 300 more simulated runs the round trip rose at once to between 0.5 and 1.9 s, and lapses were counted from 30 to 60 s later. There were none below 1.76 s.
Above that the leader lapses up to three times a second: a round trip and the gap between reads then exceed the longest validity, 2.2 s, which is [P09](P09-widened-limits.md)'s limit.
