# AX5: A clean stop loses audit events

- **State:** fixed
- **Test:** `access::audit::every_answer_of_nodes_that_are_stopping_leaves_its_event` and `a_node_that_is_stopped_after_the_last_ingester_and_leader_loses_no_event`

## How it showed
Independent testing found it. A leader that was stopped lost about a tenth of its last events. A query node that was stopped with its ingester lost all of them.

## Cause
The last answers were given after the ingester had drained, and while the catalog shut down, so their events had nowhere to go. Nor did an ingester wait for its peers' events.

## Fix
With a trail, the order is: clients' writes, the last answers, the trail, the catalog. A draining ingester still takes the trail's tenant. Requests that are still under way after 5 s are recorded as 503s.
A node then asks its peers whether they are stopping too, and waits until those have stored their events.

That still lost the events of a node that was told to stop after the last ingester or leader had gone, as when a cluster is stopped node by node. So after a second without an ack, a stopping node also writes its batch to `cluster/changes/`, where [ingesters already look](../KN52-a-killed-node-hides-a-change.md). The object's name is the batch's idempotency key, so a batch that also reached an ingester is stored once.

## Cost
With a trail, a stop can take 5 s longer, and 28 s at most. Events that were left in the bucket appear within about two minutes of an ingester's start. While the bucket itself is away, a stop is like a kill.

## Checks
The test had 59 events for 71 answers before the fix. The outside script fails before and holds after.
