# N: A running node whose endpoint is pointed at a copy destroys records of the original

- **State:** partly fixed
- **Test:** `simulation::copies::a_node_whose_endpoint_is_pointed_at_a_copy_adds_nothing_to_the_original`, `a_leader_whose_endpoint_is_pointed_at_an_older_copy_acknowledges_nothing`, `simulation::seeds::the_invariants_hold_while_nodes_run_on_a_copy_of_the_store`

## How it showed
With a relay between a node and its bucket, which was switched to a copy, as a change of DNS would. An ingester acknowledged records whose file was only in the copy. A compactor's merge entered the original's catalog, which then deleted the inputs.
A leader acknowledged into the copy, and left the original's standby refusing its own store.

## Cause
[L01](L01-a-copy-joins-the-original.md)'s proof of place was made once, when a node joined.

## Fix
A commit or a swap from another node names its new objects, and the leader looks for each in its own bucket before it does anything (`catalog/src/node/place.rs`). If one is missing, that node must prove its place again.
A leader already reads its lease before every ack. If that is older than one that it has seen, it ends its term.

## Cost
A HEAD for each object that another node adds, before its commit. So the acks of every node but the leader are one small request later, and cost $1 a month more for each flush a second (computed). Calls have one more field, which 62a37f9 skips.

## Still open
While the leader's requests to the bucket take over half a second, it looks for a flushed file beside the commit, not before it: one more round trip made `a_bucket_that_is_very_slow_is_not_taken_for_a_silent_one` fail.
If a node is repointed just then, its write gets no ack, but the catalog lists the file, and queries name it as missing until it is copied over.

A leader cannot tell a copy that has its very latest lease, as a replica that lags by under a second would. An endpoint that sends some of the *leader's* requests to each copy is not noticed either.
