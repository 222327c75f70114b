# AL22: Firing alerts lapse if their node dies in an outage

- **State:** fixed
- **Test:** `tests::faults::alerts_go_on_if_their_node_dies_while_the_bucket_is_down`

## How it showed
Independent testing of commit 040acfe7. The surviving node did not renew the lost one's alerts, and Alertmanager resolved them.

## Cause
Only the owner and the bucket knew what fired.

## Fix
The node that is next in line for a shard fetches a copy from its owner at each look. Without a leader, nodes go on asking the peers that one last named.

Reading alerts back from Alertmanager would not have served webhooks.

## Cost
A node holds about as much again in copies as in its own states. A copy can be 10 s old.

## Checks
The test passes. It was written with the fix, and was not run without it. The outside script was reported broken on 040acfe7, and was seen to hold afterwards.
