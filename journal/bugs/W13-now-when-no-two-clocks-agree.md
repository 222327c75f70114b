# W13: With a node's clock and the bucket's both wrong, `now` follows the bucket's

- **State:** partly fixed
- **Test:** `simulation::suspension::now_is_right_though_no_two_clocks_agree`; open: `simulation::suspension::known_issue_now_follows_a_bucket_whose_clock_jumped_while_no_node_led`

## How it showed

With a node 1,008 hours behind and the bucket 2 hours ahead, a search of the last hour was an empty 200.

## Cause

Where the node's clock agreed with no other, `now` was the bucket's time.

## Fix

Leaders add up the jumps that they see the bucket's clock make, across takeovers too, until it next agrees with a leader's own. Where no two clocks agree, `now` is the
bucket's time without those jumps. Jaeger's routes, which always took the bucket's time, now use the same `now`.

Going by the last corroborated time instead would be wrong after every long shutdown of a node whose clock is off, which is one fault and not two. For the same reason a
jump while no node leads cannot be told from time that passed: every clock reads the same in both cases.

## Cost

Two more fields in the catalog's head, and one in the heartbeat.

## Review

A second engineer read the change, and found nothing to add. No further case was run.

## Still open

If the bucket's clock jumps ahead while no node leads, and the clocks of the next leader and of the node that is asked are wrong too, `now` follows the bucket's. Set any one of the three right, or give absolute times.
