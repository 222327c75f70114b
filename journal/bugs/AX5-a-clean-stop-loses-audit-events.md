# AX5: A clean stop loses audit events

- **State:** partly fixed. What is left is a stop after the last ingester or leader has gone
- **Test:** `access::audit::every_answer_of_nodes_that_are_stopping_leaves_its_event`

## How it showed
Independent testing found it. A leader that was stopped lost about a tenth of its last events. A query node that was stopped with its ingester lost all of them.

## Cause
The last answers were given after the ingester had drained, and while the catalog shut down, so their events had nowhere to go. Nor did an ingester wait for its peers' events.

## Fix
With a trail, the order is: clients' writes, the last answers, the trail, the catalog. A draining ingester still takes the trail's tenant. Requests that are still under way after 5 s are recorded as 503s.
A node then asks its peers whether they are stopping too, and waits until those have stored their events.

## Cost
With a trail, a stop can take 5 s longer, and 28 s at most. A node that is told to stop only after the last ingester or leader has exited still cannot store its events: that is an outage.

## Checks
The test had 59 events for 71 answers before the fix. The outside script fails before and holds after.
