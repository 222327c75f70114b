# W13: With a node's clock and the bucket's both wrong, `now` follows the bucket's

- **State:** fixed
- **Test:** `simulation::suspension::now_is_right_though_no_two_clocks_agree`, `now_is_right_or_said_to_be_unknown_after_a_restart` and `now_is_right_though_the_buckets_clock_jumps_by_only_minutes`; `accidents::present::an_answer_is_stale_if_it_rests_on_a_now_that_no_two_clocks_bear_out`

## How it showed

With a node 1,008 hours behind and the bucket 2 hours ahead, a search of the last hour was an empty 200.

## Cause

Where the node's clock agreed with no other, `now` was the bucket's time.

## Fix

Leaders add up the jumps that they see the bucket's clock make, across takeovers too, until it next agrees with a leader's own. Where no two clocks agree, `now` is the
bucket's time without those jumps. Jaeger's routes, which always took the bucket's time, now use the same `now`.

Going by the last corroborated time instead would be wrong after every long shutdown of a node whose clock is off, which is one fault and not two. For the same reason a
jump while no node leads cannot be told from time that passed: every clock reads the same in both cases, so no rule gives the right time in both. The node knows when it is in that state, since no two clocks bear its `now` out.
Every answer that rests on `now` is then marked stale, on searches, SQL and Jaeger's routes, and Flight SQL refuses it and says to give absolute times. Setting any one clock right ends that.

A jump of one to five minutes was too small to be outvoted, and moved `now` with it. A node's clock that is within 5 s of the last corroborated time now outvotes a jump of any size.

`stratum-lab check --scenario accidents --seed 70112 --faults 40` was run again, and kept every promise on 2,664 answers. The machine was so busy that most of its queries failed, so that shows less than the tests.

## Cost

Two more fields in the catalog's head, and one in the heartbeat. If a store was off for over five minutes and then runs only on nodes with wrong clocks, answers that rest on `now` are marked stale for the grace, though they are right.

## Review

A second engineer read the change and ran its tests, and real leaders and followers whose clocks were 30 or 200 s ahead or behind: no answer was marked stale, or missed a new log.
After a jump while no node led, `now` can still be wrong, and the answer says so. So that test now accepts a wrong `now` that is said to be unknown, where it once demanded the right one.
