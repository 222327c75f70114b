# P09: Limits that were widened after a run had missed them

- **State:** fixed
- **Test:** `regexes::tests::a_long_search_is_left_soon_after_it_is_told_to` in `extract`, `search::tests::a_search_for_a_word_boundary_in_a_long_text_is_answered_and_can_be_left` in `scan`, `simulation::sickness::an_overloaded_standby_replaces_a_dead_leader_in_six`, `a_leader_that_loses_its_peers_is_not_ready_within_five_seconds`, `a_leader_that_loses_a_bucket_that_was_slow_is_replaced_in_four`, `a_write_that_is_under_way_when_the_bucket_fills_is_soon_told_so` and `however_slow_the_bucket_a_leader_counts_on_its_lease_for_under_2300_ms`

## How it showed

The guarantees were reworded to fit runs that had missed them. Each is held here to its earlier limit. Simulated times are the range of 100 seeds.

| | earlier limit | where it stands |
|---|---|---|
| 1 | A node that is cut off is not ready within 5 s | Met, simulated, and the checker holds a leader to it. It was 5.1 to 6.5 s |
| 2 | Acks stop for at most 4 s when the leader loses the bucket | Met, simulated, a second after round trips of up to 1.2 s. It was 6.2 to 7.0 s |
| 3 | A full bucket's 503 comes at once | Met once the bucket is known to be full. Only refused writes can show that, so the first requests wait for those ([P02](P02-writes-wait-at-a-full-bucket.md)): 0.6 to 0.8 s, simulated. On real nodes, on a busy machine, no write of 12,800 in three rounds waited over 2.1 s, and a refusal took 1.4 s. The simulation is held to a second |
| 4 | Acks resume within 6 s, with no allowance for an overloaded standby | Met: 4.0 to 5.2 s, simulated. The simulation does not starve the standby of processor |
| 5 | A suspended leader is stale for 0.6 s | Met: it is never stale unsaid, whether its wall clock shows the suspension ([L08](L08-a-suspended-leader.md)) or [not](../N-a-frozen-leader-confirms-an-old-snapshot.md) |
| 6 | Two nodes can lead for 2.3 s | Met: a confirmation lasts 2.2 s at most. It was 3 s if the bucket was slow |
| 7 | A node stays under `--memory` | Met since [M02](M02-ordinary-queries-exhaust-the-node.md), but for [the smallest node](../N-smallest-node-passes-its-memory.md). The run that reached 9.3 GB peaked at 4,053 MiB when [repeated at a smaller scale](../../memory-runs.md) |
| 8 | A recovered log does not expire early | [Partly fixed](N-recovered-log-expires-early.md) |
| 9 | A query's work ends at its deadline | Met: a node took 0.05 s of CPU after eight searches of long texts had run out of time |

## Cause

Of 1: the leader hears itself until it is deposed. Only then does it begin to miss a leader, and to count the two rounds that make it sick.

Of 2: after a slow request the leader counts on its lease for 3 s in place of 1.2, and a successor must wait that out.

Of 9: only the DFA can be left half way, and it gives up at a Unicode `\b` in a text that is not ASCII. `has_token` and `parse` cannot be left within a text either.

## Fix

For 1, a leader that no follower has called for 1.5 s begins its rounds at once.

For 2 and 6, each write of the lease states a validity that follows the measured round trip, from 1.2 to 2.2 s, and a successor waits out just that. Once the bucket is quick again it is 1.7 s at most.
However long it is, a leader that gets no reply for a second lapses, and so tells its followers.

For 9, the library's searches cannot be left, so they get only what is sure to be brief. In a long text its lazy DFAs find the match, and it finds the groups within that. Where they give up, or the match
itself is long, `extract::pike` steps through the library's automaton, and can be left at any byte. It is checked against the library on random patterns. No text is refused for its length any more.
That search forgoes the library's shortcuts, so it can be many times slower on a long line. `has_token` now takes one pass however its matches overlap.

## Cost

The lease has a new field, `validity_ms`; earlier releases ignore it and wait longer. A leader whose reads take over 2 s can no longer keep its lease, where 2.8 s once did. Its writes already timed out at 1.5 s, so this costs only queries:
with round trips of 2.3 s they are stale, and after `--stale-limit` refused. A sudden rise from 0.9 to 1.4 s made them stale for 5 to 20 s, and one from there to 1.8 s for 10 s or more (four simulated runs).

## Review

A second engineer ran two scenarios on real nodes, once each, on a machine with three to four times more work than cores. Both kept every promise.

- `failover` (seed 62031, 15 faults): acks stopped for at most 1.8 s when the leader was killed, and 1.5 s at a handover or a rolling restart.
- `sickness` (seed 62041), on a bucket that had not been slow: a node that lost the bucket or its peers was not ready within 4.2 s, and a leader that did stopped acks for at most 3.1 s.
  No write waited over 1.2 s at the full bucket, where the [guarantees](../../../docs/guarantees.md#an-unhealthy-node-steps-aside) allow the first about 6 s.

The tests of limits 1 to 3 are as strict as before or stricter. Limit 8 is followed in its own file.
