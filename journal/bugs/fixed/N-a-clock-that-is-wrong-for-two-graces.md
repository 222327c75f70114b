# N: A bucket's clock that is ahead for two graces drops records

- **State:** fixed
- **Test:** `accidents::clock::the_buckets_clock_alone_loses_no_record_however_long_it_is_ahead`; `simulation::suspension::a_time_that_only_the_bucket_has_reached_drops_and_rejects_nothing`

## How it showed
In the [check from outside](../../outside-checks.md) of 646a48f, seeds 58026 and 58126. A store with a retention of 30 days and a grace of 10 s took 50 logs. The bucket's clock was then 40 days ahead for 100 s, while the node ran on and its own clock was right.
40 s after the bucket's clock had been set right, the store still had no rows.

## Cause
A time that is wrong for the whole grace is believed, as [the guarantees](../../../docs/guarantees.md#no-accident-destroys-data) say. The node's clock and the cluster's own time outvote the bucket's for a query's `now`, but had no say in expiry.
[accidents.md](../../accidents.md#the-clock) says why the nodes' clocks were given no vote.

## Fix
If the time by which records expire is over five minutes ahead of both the leader's wall clock and the last time on which the bucket and a leader agreed, records are dropped only by the later of those two (`ClusterClock::disputing`).
A request with a record that is too old only by the disputed time gets a 503, where it got a 200 that rejected it. Records are still hidden by that time, and come back once the clock is right.
They must be hidden, since every clock reads the same when a store was off for 40 days and its leader's clock stood still.

## Cost
One more field in the heartbeat. If a store was off and its leader's clock is behind, expired records stay in the bucket for longer, by the lesser of the two spans, until the clock is set. Requests with records that are that little beyond the retention get a 503.

If the leader's clock is as far ahead as the bucket's, nothing tells that from time that has passed, and records are dropped. The test that had them dropped by the bucket's clock alone now sets both, and asserts the same
(`after_two_wrong_clocks_outlasted_the_grace_writes_are_refused_and_not_dropped`).

## Review
A second engineer ran the case that first showed the bug, which holds, and both tests on real nodes five times. The replaced test is as strict: it waits for the same deletion and demands the same 503, and a new test covers its old fault.

By the code, dropping cannot stop for good, since both of the disputing times advance. But it lags for as long as every leader's clock is behind and the two have not agreed since the store was off.
That includes a store that was created under a leader whose clock is behind: the lag is then that clock's whole error, and so is the span beyond the retention in which a record gets its request a 503. Only that reply says so. Setting the clock ends both.
