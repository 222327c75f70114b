# N: A leader that was frozen with all its clocks confirms an old snapshot

- **State:** proved: no fix is possible for what is left, and [the manual](../../docs/accidents.md#suspended-and-frozen-machines) states it
- **Test:** `simulation::suspension::stale_limit::a_leader_that_was_frozen_with_all_its_clocks_confirms_no_old_snapshot`, `a_leader_that_was_frozen_with_all_its_clocks_deletes_nothing`, `a_leader_has_the_time_with_its_first_snapshot_after_waking`, `queries_that_come_together_share_reads_of_the_lease`, `a_frozen_leader_that_reaches_the_bucket_keeps_the_stale_limit`, `a_frozen_follower_whose_leader_has_died_keeps_the_stale_limit`, `a_frozen_follower_that_had_long_been_in_touch_keeps_the_stale_limit`, `an_earlier_freeze_costs_no_stale_answer_after_a_short_one`, `an_earlier_jump_of_the_buckets_clock_costs_no_stale_answer`, `a_frozen_node_that_wakes_without_the_bucket_keeps_the_stale_limit`, `a_node_that_was_frozen_while_its_calls_were_failing_keeps_the_stale_limit`, `a_follower_whose_server_is_far_ahead_answers_stale`, `a_follower_whose_server_is_a_little_ahead_keeps_its_time` and `a_frozen_follower_whose_server_is_far_ahead_keeps_the_stale_limit`; the limit: `a_frozen_node_that_wakes_cut_off_from_everything_marks_its_answer_stale`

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

A stale answer must be within `--stale-limit`, which such a machine cannot tell either. So a node reads the lease for its date before it gives one (`catalog/src/node/dates.rs`).
A follower compares that with the date in the last heartbeat that confirmed its replica. If the bucket has not replied in 40 ms, the node also asks three peers for the date, and any of them can show that the replica is too old.

The bucket's servers may have different clocks. So under each new leader, and every 45 s, a follower that holds the files looks at its own server's date. If that is ahead, it has the leader read its own afterwards, and allows for the difference.

A machine can still be frozen between that read and the DELETE. That is the same as a DELETE that is slow on its way, which no bucket fences. What it deletes was garbage when the lease was read, and only a recovery in between could make it live.
SlateDB's own collector still goes by the clocks, since a recovered catalog has another path.

## Cost

On S3, one more round trip to the leader and one GET before each query that does not name its snapshot. Queries share those reads: at most about 80 a second, or $85 a month (computed). A folder needs none.

The protocol has two new requests, and the heartbeat two new fields. Under a leader of an earlier release a node takes the heartbeat's word, as before.

A stale answer waits for a GET: up to half a second, or 0.1 s once one has gone unanswered. So does a query whose leader takes over 0.6 s to answer. Queries share those, at most 40 a second on a node.
Each follower that holds the files makes one GET every 45 s.

## Review

The first test had been made to excuse a stale answer of any age. Without that excuse it showed a leader that answered from a 70 s old snapshot before its first reply from the bucket. The wait for the date fixed that, and five tests fail without it.

A second engineer broke that wait in two ways, in the simulation. A follower that had been in touch for an hour had only an hour-old date to compare with, and put a freeze of 70 s down to drift.
And a jump of the bucket's clock minutes earlier was taken for a new freeze, so a stale answer that was due was refused. The date in the heartbeat fixed both.
When the bucket falls silent, every query is still answered: within 2.5 s at first, and within 150 ms from the third second on (`stale_answers_come_in_time_when_the_bucket_falls_silent`).

Real nodes were frozen for a minute with all their clocks: a leader, a follower whose leader died, and both together. All 16 queries that awaited them were answered fresh, and had the log that was stored meanwhile.
Such a node also [stamped its first logs early](fixed/N-a-frozen-node-stamps-logs-early.md).

A third engineer tried the date in the heartbeat, by reading and in the simulation. A node added up every freeze that it had ever noticed, so after one of 70 s, a later one of 10 s cost it a stale answer that was due.
It now counts only those since its replica was confirmed (`catalog/src/gaps.rs`), and the test fails without that.

That engineer suspected that a follower whose bucket server is ahead of the leader's would refuse stale answers. A fourth showed it in the simulation, with leads of 70 s and 10 s. A lead of 2 s did no harm. Followers now measure that lead.
At first they read the lease again for it under each new leader. With that `five_hundred_idle_ingesters_ask_the_bucket_nothing` failed, though by the code that read only moved its random choices. The date of the read that found the leader now serves.
A wait of only 0.1 s in every outage was too short for a healthy bucket, and `a_node_that_was_frozen_while_its_calls_were_failing_keeps_the_stale_limit` failed with it.

A fifth read `catalog/src/node/dates.rs` and found no way to a wrong answer beyond those below. The cases from outside with frozen and suspended leaders hold, and a node whose peers ran 646a48f, which do not know the request for the date, answered stale while the bucket was silent.
`five_hundred_idle_ingesters_ask_the_bucket_nothing` has one seed and simulated time, and passed twelve runs of twelve. Any change to the catalog's random choices can move its count.

## Still open

A node that wakes from such a freeze, and has no reply in time from the bucket or from a peer that was running, can give an answer that is marked stale but is older than `--stale-limit`.

No fix is possible that keeps stale answers. Take two runs: in one a node is cut off from everything and then gets a query, and in the other it is also frozen for an hour just before the query.
Its memory, its clocks and the messages that it receives are the same in both, so it does the same. A stale answer is promised in the first, and is too old in the second.
Have the hypervisor set the guest's clock when it resumes it: the node then sees a suspension.

By the code, dates are only as good as the servers' clocks. One that jumps ahead after it was last measured reads as a freeze, and costs stale answers in that outage. One that is behind the leader's hides as much of a freeze.

## How it ended
The proof was checked again and holds. Its test now asserts the side that is taken.
