# N: While the bucket's clock is behind, a log that is beyond the retention is stored

- **State:** fixed
- **Test:** `accidents::clock::a_log_that_is_too_old_is_not_stored_while_the_clock_is_behind`; `simulation::suspension::the_retention_holds_while_the_buckets_clock_is_behind` and `no_row_is_dropped_by_a_time_that_outvotes_the_buckets`; `cluster_clock::tests::a_clock_that_is_behind_is_outvoted_only_by_a_time_that_all_others_have_reached`

## How it showed
In a check from outside. The bucket's clock was 40 days behind, and the retention 30 days. A log of 40 days ago got a plain 200 and was shown, where it should have been counted as rejected.
It was hidden once the clock was right, and no other record was harmed.

## Cause
While the bucket's time and the cluster's own disagree, the retention was counted from the earlier. Either may be the true one, and a record that is rejected is gone for good.

## Fix
The leader has three other times: the cluster's own, the last on which the bucket and a leader agreed (both stored, and carried on by the uptime), and its wall clock.
If the bucket's is over five minutes behind all three, the retention is counted from the earliest of them (`ClusterClock::outvoting`). Older records are rejected, and expired ones stay hidden, where they used to show again.
Nothing is dropped by that time: dropping still goes by the bucket's, and waits a whole grace once that is right.

No one wrong clock can make that time too late, since it is the least of three. Nor can two that are wrong for less than the grace, since the cluster's own time then stays right, but for the drift of the leader's monotonic clock, as it does while the bucket's is ahead.

Such a log is now [refused with a 503](N-a-leader-that-stays-ahead-rejects-records.md), and no longer rejected.

## Cost
One more field in the heartbeat, which earlier releases skip. They keep the old rule.

Suppose that the bucket's clock and the leader's were both ahead for a whole grace, or since the store was created, and only the bucket's is then set right. Every clock reads as it does in this bug, so no rule can tell the two apart.
On a node whose own clock is ahead too, records that were being rejected by the wrong time go on being rejected until the leader's clock is set too, or the grace has passed. That used to end with the bucket's. No record is rejected that was accepted before the correction.

Where the bucket's clock is not outvoted, the store still keeps more, as it must: if the leader's is as far behind, or the store was created under it. Those read the same as a right clock on the bucket with one wrong clock against it.
A time that holds for the whole grace is believed, as before.

## Review
A second engineer ran that case on real nodes. Even an ingester whose own clock was right rejected current logs, where 646a48f gave a 503. That is [a bug of its own](N-a-leader-that-stays-ahead-rejects-records.md), and partly fixed.
Reading found no other mix of clocks that rejects or hides a timely record where 646a48f did not, and none that drops one. The case that first showed the bug holds.
