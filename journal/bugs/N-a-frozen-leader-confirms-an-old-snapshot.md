# N: A leader that was frozen with all its clocks confirms an old snapshot

- **State:** partly fixed
- **Test:** `simulation::suspension::a_leader_that_was_frozen_with_all_its_clocks_confirms_no_old_snapshot`, `a_leader_that_was_frozen_with_all_its_clocks_deletes_nothing`, `a_leader_has_the_time_with_its_first_snapshot_after_waking`, `queries_that_come_together_share_reads_of_the_lease`, `a_frozen_leader_that_reaches_the_bucket_keeps_the_stale_limit`, `a_frozen_follower_whose_leader_has_died_keeps_the_stale_limit`, `a_frozen_follower_that_had_long_been_in_touch_keeps_the_stale_limit`, `an_earlier_freeze_costs_no_stale_answer_after_a_short_one` and `an_earlier_jump_of_the_buckets_clock_costs_no_stale_answer`; open: `known_issue_a_frozen_node_that_wakes_without_the_bucket_passes_the_stale_limit`, `known_issue_a_follower_whose_server_is_far_ahead_gives_no_stale_answer` and `known_issue_a_follower_whose_server_is_a_little_ahead_waits_for_the_time`

## How it showed

In the simulation, as what is left of L08: a leader is stopped together with its wall clock, as a hypervisor may do to a virtual machine.

## Cause

No clock of the machine shows that time has passed, so the lease looks valid for what was left of it.

## Fix

Such a machine cannot tell by itself that anything has happened, so it must ask. Acks already waited for a read of the lease (L08). Now these do too:

- A query's snapshot, as with Raft's ReadIndex. The node takes the leader's version, and then asks that leader to read its lease. If that fails, it asks the next leader, or answers stale. The simulation's oracle no longer excuses an old snapshot from a frozen leader.
- Each deletion of data files, of ids and of older checkpoints.
- Each version that only counts time.

The `Date` of that reply shows the freeze (`catalog/src/freezes.rs`), and the leader then reads the bucket's clock as after a suspension. While the bucket refuses the write that this takes, the dates stand in for it.

A stale answer must be within `--stale-limit`, which such a machine cannot tell either. So for the first half second after its calls to the leader fail, a node reads the lease for its date before it gives one.
A follower compares that with the date in the last heartbeat that confirmed its replica.

A machine can still be frozen between that read and the DELETE. That is the same as a DELETE that is slow on its way, which no bucket fences. What it deletes was garbage when the lease was read, and only a recovery in between could make it live.
SlateDB's own collector still goes by the clocks, since a recovered catalog has another path.

## Cost

On S3, one more round trip to the leader and one GET before each query that does not name its snapshot. Queries share those reads: at most about 80 a second, or $85 a month (computed). A folder needs none.

The protocol has a new request, and the heartbeat two new fields. Under a leader of an earlier release a node takes the heartbeat's word, as before.

In the first half second of an outage each query makes one more GET, and waits for it. So does a query whose leader takes over 0.6 s to answer.

## Review

The first test had been made to excuse a stale answer of any age. Without that excuse it showed a leader that answered from a 70 s old snapshot before its first reply from the bucket. The wait for the date fixed that, and five tests fail without it.

A second engineer broke that wait in two ways, in the simulation. A follower that had been in touch for an hour had only an hour-old date to compare with, and put a freeze of 70 s down to drift.
And a jump of the bucket's clock minutes earlier was taken for a new freeze, so a stale answer that was due was refused. The date in the heartbeat fixed both.
When the bucket falls silent, every query is still answered: within 2.5 s at first, and within 150 ms from the third second on (`stale_answers_come_in_time_when_the_bucket_falls_silent`).

Real nodes were frozen for a minute with all their clocks: a leader, a follower whose leader died, and both together. All 16 queries that awaited them were answered fresh, and had the log that was stored meanwhile.
Such a node also [stamped its first logs early](N-a-frozen-node-stamps-logs-early.md).

A third engineer tried the date in the heartbeat, by reading and in the simulation. A node added up every freeze that it had ever noticed, so after one of 70 s, a later one of 10 s cost it a stale answer that was due.
It now counts only those since its replica was confirmed (`catalog/src/gaps.rs`), and the test fails without that.

That engineer suspected that a follower whose bucket server is ahead of the leader's would refuse stale answers. A fourth showed it in the simulation, with leads of 70 s and 10 s. A lead of 2 s did no harm.

## Still open

If the bucket does not answer it within that half second, or its calls were already failing when it was frozen, a node can give an answer that is marked stale but is older than `--stale-limit`.
Without any reply it cannot tell that from a short outage, in which a stale answer is promised.

A follower compares the dates of its own replies with the leader's. If it reaches a server of the bucket whose clock is more than about 3 s ahead of the one that the leader reaches, it takes the difference for a freeze once the leader stops answering.
It then waits for a leader to tell it the time, which SQL and searches ask for, and so gives them no stale answer. Past `--stale-limit` it refuses the snapshot too. By the code, a real freeze of that length has the same effect.
No answer is wrong. Keep the clocks of the bucket's servers in step. No fix has been tried: to tell the two apart, a follower would need a recent date from its own server.
