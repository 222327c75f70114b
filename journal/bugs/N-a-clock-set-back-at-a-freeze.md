# N: A leader whose clock is set back as it is frozen gives answers older than the stale limit

- **State:** proved: no fix is possible for what is left, and [the manual](../../docs/accidents.md#suspended-and-frozen-machines) states it
- **Test:** `simulation::suspension::stale_limit::a_step_of_its_own_clock_hides_no_freeze` and `a_step_back_of_the_buckets_clock_hides_no_freeze`, and the set `woken` of [the checks from outside](../outside-checks.md#runs-on-a35a660); the limit: `a_freeze_that_the_buckets_clock_hides_ends_in_an_answer_that_is_marked_stale`

## How it showed
In seed 60001 of the check from outside, on a35a660. The leader's wall clock was 42 days ahead for 12 s. It was set right, and at once the node was frozen with all its clocks for 67 s. It woke half a second before its link to the bucket.
Three queries that had waited in its sockets were answered from its old snapshot: a histogram, a count, and a trace, which was not found. All were marked stale, but `--stale-limit` was 8 s, and the snapshot had expired. No record was lost or doubled.

Its peers were up and could be reached. So this is not the case that [cannot be cured](N-a-frozen-leader-confirms-an-old-snapshot.md#still-open), in which neither the bucket nor a peer replies.

A small case has two nodes, a freeze of about 25 s, and four counts that wait in the leader's sockets (seeds 60033 and 60133):

| the leader's clock before the freeze | the bucket is silent after it for | clusters that gave old answers |
|---|---|---|
| right | 0.5 or 2 s | 0 of 12 |
| 42 days ahead, and set right at the freeze | 0.5 s | 4 of 8 |
| the same | 2 s | 0 of 4 |

In half of them the bucket's clock was 400 days ahead at the waking, as in seed 60001. One of the four failures was without that. On 646a48f the middle row failed 2 times of 6 (seed 60233), so it is not new in a35a660.

## Cause
The step forward did it, and not the step back. A node takes any gain of its wall clock for a suspension. When the bucket's date later gains on the monotonic clock, it takes those suspensions off that gain, so as not to count them twice (`catalog/src/freezes.rs`).
The date that it measures from can be a minute old. So 42 days of "suspension", from before the last heartbeat, explained the whole freeze that came after it, and the heartbeat seemed a second old. When the bucket stayed silent for longer, a peer's date saved the case.

The simulation showed a second way. A freeze was seen only by the bucket's dates, so setting the bucket's clock back, during the freeze or in the minute before it, hid as much of it.

## Fix
- The time for which a node's monotonic clock may have stood still is now never less than the dates alone show. No step of its own wall clock can shorten it.
- The lease carries a stopwatch, which runs on its holder's monotonic clock and is handed on at a takeover (`catalog/src/running_time.rs`). Heartbeats state its reading too.
  The read of the lease before a stale answer compares the two, and rules that answer out if they are more than `--stale-limit` apart. That rests on no wall clock. It decides nothing about who leads.

- The node also asks three peers for the stopwatch, which each has carried on by its own clock. That covers a time in which nobody led. `a_peers_stopwatch_shows_a_freeze_during_which_nobody_led` failed with it switched off.

Each of the first two tests was seen to fail with its half of the fix switched off. `woken` failed in one run of one with both halves off. It held in two runs with only the first on, and in two with both: 16 clusters a run.

## Cost
A stale answer waits up to 100 ms for those peers. The lease and the heartbeat each gain a field, which earlier releases ignore. Under a leader of an earlier release only the dates count.
After a real suspension, a reply to a request that left before the first date arrived is distrusted, as after a freeze. By the code that can cost one more read of the lease, or one more heartbeat.

## Still open
The stopwatch stands still while nobody renews the lease, loses a second or two at a takeover, and is not read if the bucket is silent. If a node is frozen with all its clocks *and* the bucket's clock is set back *and* no such peer replies, a stale answer can pass the limit by the time that it missed.

No fix is possible that keeps stale answers when no peer is left. In one run a follower misses a commit, the leader dies, and a query comes. In another the follower is also frozen for an hour before the query, while the bucket's clock goes back by an hour.
Its memory, its clocks, the lease and the date are the same in both, and a stale answer is promised in the first. Only a peer that ran throughout, and replies, tells them apart.
Have the hypervisor set the guest's clock when it resumes it. Flight SQL is never stale, and other clients can discard answers that say `"stale": true`.

## Review
A second engineer looked for stale answers that are wrongly refused, and found none. By reading, each holder starts from a reading that it saw written, so the stopwatch can fall behind real time but not run ahead of it.
On real nodes with a stale limit of 15 s, a query node was kept from the new leader for 8 s at each of 12 takeovers. They went from this build to itself, to 3207f60 and back, and three followed a deletion of the lease. All of about 240 queries got their stale answer.
A leader of 3207f60 drops the field, and the next one starts again from zero, which rules nothing out. `woken` held in one more run.

## How it ended
The proof was checked again and holds. Its test now asserts the side that is taken.
