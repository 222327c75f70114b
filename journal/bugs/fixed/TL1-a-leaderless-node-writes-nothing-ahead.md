# TL1: A node that has found no leader makes changes unrecorded

- **State:** fixed
- **Test:** `access::audit::a_change_is_recorded_though_its_node_starts_and_stops_without_a_leader`

Independent testing restarted a query node while the leader was down, deleted a rule there, and killed it. The trail never had that change.

The fix of KN52 gave up in silence without the cluster's time, but saved documents need only the bucket. The event is now dated by the node's own clock in that case.
