# N: A query that was passed to a peer waits out its deadline if that peer is paused

- **State:** fixed
- **Test:** `sickness::a_query_that_was_passed_to_a_paused_peer_is_taken_back`, `a_query_that_is_taken_back_goes_to_another_peer` and `a_reply_breaks_off_if_the_peer_that_was_sending_it_is_paused`

## How it showed
By reading, in the search for why [a test of shuffles](N-a-test-of-shuffles-misses-its-worker.md) had timed out.

## Cause
A node that is worse off than its peers passes its queries to one of them, and took a query back only if that call failed. A peer that is paused or cut off keeps its connections open, so the call lasted until the deadline.

## Fix
While it waits for the reply, the node pings that peer each second. After 5 s without a reply it takes the query back, as it does when the peer has died.
It offers it to another peer that is better off, up to three in all, and otherwise runs it itself, with the time that is left.
Earlier releases answer the ping too, since any reply will do. A reply that has begun cannot be taken back. After the same silence it breaks off, so the client sees an error.

## Cost
One small call a second for each query that was passed on and takes longer than that. A peer that answers nothing for 5 s loses the query to a node that may do worse.
A query that every peer refuses with a 503 is tried on three of them, where it was on one.

## Review
The test was seen to fail without the fix, with a 504 at its deadline. It can pass without showing anything if the verdict is withdrawn before its query, but not fail falsely.
A second engineer read the change, and found no way for it to take a query from a healthy peer or to break a tail. At first only a ping that timed out counted as silence, which missed a peer whose address is unreachable. Any failure now does.

A third found two gaps, and both tests were seen to fail without their fixes. A query that was taken back got a 503 from a node without its bucket, though another peer was well.
And if the peer was paused in the middle of its reply, the client was left waiting beyond the query's deadline.

A fourth tried to have a healthy reply of 31 MB cut off, with a peer of this build and one of 3207f60. It came whole to a client that stalled for 13 s and to one that read slowly, and when the node in between was paused for 7 s or the peer for 3 s.
With the peer paused for good, the client saw an incomplete chunked body. The three tests passed 20 times of 20 at a load of 60 to 140, and the two new ones 15 times of 15 with three runs sharing one core.
