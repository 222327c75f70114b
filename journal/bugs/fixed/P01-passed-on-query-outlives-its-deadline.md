# P01: A query that is passed to a peer gets its whole timeout again

- **State:** fixed
- **Test:** `forwarding::tests::a_peer_gives_a_query_only_the_time_that_it_has_left`

## How it showed

A node that lost the bucket passed on a statement with a limit of 6 s, and the 504 came seconds late.

## Cause

The request went to the peer as it had arrived, and the node waited for that peer for twice `--query-timeout-max`.

## Fix

The envelope says how long the query has run, and every route takes that off its timeout, and a tail off its wait. So does a query that starts again on its own node. The node waits for the peer
only until the deadline.

## Cost

The envelope has one more field. A peer that does not know it ignores it, and is then cut off at the deadline.

## Review

A second engineer ran the case again on the merged build, and it held. The test failed when the peer ignored the time spent.

The [outside check](../../outside-checks.md) then found that a tail whose peer was paused took 24 s with a `timeout_ms` of 2,000: the node allowed it the longest wait, whatever its `wait_ms`. It now allows its own
(`forwarding::tests::a_peer_is_awaited_for_a_tails_own_wait_and_timeout`).
