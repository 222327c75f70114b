# AC1: A rolling restart behind HAProxy drops the Java SDK's batches

- **State:** fixed
- **Found by:** a tester of c796b1d
- **Test:** `clients::a_node_behind_a_balancer_fails_its_check_and_serves_on`, `a_leader_that_is_about_to_stop_hands_over_and_goes_on_as_a_follower`

## How it showed

With three nodes replaced one at a time, Java's SDK lost whole batches. It does not retry what HAProxy answers for a node that has gone.

## Cause

A node closed its ports within milliseconds of SIGTERM, so no check saw `/ready` fail.

## Fix

A node whose `/ready` has succeeded twice within 30 s fails it at the signal, gives up the lead if another node can take it, and serves for 8 s more. Those seconds come out of the 15 for the last flushes. A balancer that takes longer to notice must be told to drop the node first.

nginx has no checks, and tries another node only if it cannot connect. So a port that closes first takes the connections in its queue, and gives each a moment for its request (`a_request_that_was_waiting_when_the_port_closed_is_answered`). That gap was found by reading: six restarts behind nginx lost nothing with or without this.

## Evidence

The end-to-end test fails against the server of c796b1d.

## Review

A second engineer upgraded three nodes from c796b1d and restarted them again behind HAProxy, on S3 and on a folder, under Python's SDK over HTTP and gRPC, and in the restart Node's too. Nothing was lost or doubled.
