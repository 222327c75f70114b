# N: A query that was passed to a peer waits out its deadline if that peer is paused

- **State:** fixed
- **Test:** `sickness::a_query_that_was_passed_to_a_paused_peer_is_taken_back`

## How it showed
By reading, in the search for why [a test of shuffles](N-a-test-of-shuffles-misses-its-worker.md) had timed out.

## Cause
A node that is worse off than its peers passes its queries to one of them, and took a query back only if that call failed. A peer that is paused or cut off keeps its connections open, so the call lasted until the deadline.

## Fix
While it waits for the reply, the node pings that peer each second. After 5 s without a reply it runs the query itself, with the time that is left, as it does when the peer has died.
Earlier releases answer the ping too, since any reply will do. A reply that has begun is not taken back.

## Cost
One small call a second for each query that was passed on and takes longer than that. A peer that answers nothing for 5 s loses the query to a node that may do worse.
As after a peer's death, the query is not offered to a second peer. A node that is still without its bucket then fails it.

## Review
The test was seen to fail without the fix, with a 504 at its deadline. It can pass without showing anything if the verdict is withdrawn before its query, but not fail falsely.
A second engineer read the change, and found no way for it to take a query from a healthy peer or to break a tail. At first only a ping that timed out counted as silence, which missed a peer whose address is unreachable. Any failure now does.
