# KN5: A node whose keys lag makes clients drop valid writes

- **State:** fixed
- **Test:** `access::keys::an_export_is_told_to_retry_while_its_scope_is_on_its_way_or_a_peer_is_silent`, `…_while_its_service_is_on_its_way`, and `simulation::readiness::a_list_of_all_nodes_is_whole_or_refused_throughout_a_takeover`

## How it showed
Independent testing found it. A key that had gained `write` on a peer got a 403. A new key got a 401 while that peer was paused.

## Cause
Only a 401 was checked against the peers, and a peer's silence was read as "no such key".

## Fix
A 403 is checked too, and a poll that any peer does not answer is doubt, and so a 503. Every key of a poll is remembered for 30 s, and not only the one that was asked about.

The same "unknown is nothing" stood in three more places:

- Peers told only which keys may write, so a key that had gained a *service* got a 403. They now tell the services too, and the guard checks the handler's 403 as it does its own.
- Only 32 peers were asked. Now all are.
- A new leader lists only the nodes that have found it. For 4 s after a node sees the leader change, which is as long as a node may be silent, its list counts as unknown.

A key that only a node out of touch with the cluster has, looks like a wrong key, and gets a 401. So it does on a node that has just started and leads at once: that node has just read its own file, and a lone node must be able to refuse a key from its first moment.

## Cost
While a listed peer is silent, a write with a wrong key waits 5 s and gets a 503. While wrong keys arrive, each node calls every other once a second.

## Checks
The two end-to-end tests failed before the fix and pass after it, and so does the outside script. The simulation calls a function that is new with the fix.
