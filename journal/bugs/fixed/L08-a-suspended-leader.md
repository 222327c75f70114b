# L08: A leader that wakes from a suspension trusts its lease and its time

- **State:** fixed
- **Test:** `simulation::suspension::a_leader_that_wakes_neither_answers_nor_writes_before_it_has_seen_its_lease`, `a_leader_that_was_frozen_with_all_its_clocks_acknowledges_nothing`, `the_time_is_right_as_soon_as_all_have_woken`, `a_node_that_wakes_gives_no_snapshot_from_beyond_the_stale_limit` and `a_leader_whose_lease_has_lapsed_deletes_nothing`

## How it showed

A leader whose machine had slept acknowledged records into a catalog that nobody served, answered from an old snapshot with `"stale": false`, and for up to
a minute took `now` for the time at which it fell asleep.

## Cause

The lease's validity and the cluster's time were both carried on by the monotonic clock, which stands still in a suspended machine.

## Fix

Whatever the wall clock gains on the monotonic one counts as time slept (`catalog/src/system/suspensions.rs`). That time is added to the age of all that
expires: a lease, a probe, a stale snapshot. It is never added to a wait, so a wrong wall clock cannot make two leaders. After a suspension the leader reads the
bucket's clock before it answers, and other nodes ask the leader before they stamp a log or resolve `now`.

A machine may also be frozen with its wall clock. So an ack rests on no clock: the lease is read beside each write of the catalog that has operations, and the ack waits for both.

All that a leader deletes, it now deletes in tasks that are held still while its lease is not valid, retries included. The simulation's random faults now
include suspensions.

## Cost

One more GET for each version with operations, about $15 a month under steady load (computed). It runs beside the commit's two PUTs, so an ack is later only if that GET is the slowest.

A wall clock that is set forward looks the same. The leader then answers nobody for up to three round trips to the bucket, and a node that is cut off from the leader
may refuse a query that it would have answered as stale.

## Review

A second engineer read the code, and staged no further suspension. Two gaps remain, by that reading. A leader that wakes while the bucket refuses writes cannot read the bucket's clock, and
goes on with the time at which it slept. And deletes, unlike acks, rest on the clocks: a machine that was frozen with all of them may go on with a sweep until it next reads its lease, within 0.6 s and a round trip.
Both have been [closed since](../N-a-frozen-leader-confirms-an-old-snapshot.md).
