# N: A node that was frozen with all its clocks stamps its first logs early

- **State:** open
- **Test:** `simulation::suspension::known_issue_a_node_that_was_frozen_with_all_its_clocks_stamps_its_first_logs_early`

## How it showed

A real node was frozen for 42 s with all its clocks. A log without a time, sent just before it woke, was acknowledged and stamped 42 s early. A leader and a follower did the same.
After a long freeze such a log is missing from the range in which it was sent, and expires that much sooner.

## Cause

A log is stamped as it is decoded, with the leader's last word on the time, carried on by the node's own clock. Only the next reply from the leader or the bucket shows the freeze.

## Still open

Logs that state no time and arrive before that reply get the time at which the node was frozen. No fix has been tried. A request with such logs could have the leader confirm the time before it joins a flush,
as a query does for its snapshot, and be refused as retryable if the time has jumped. That would add a read of the lease to its ack.
