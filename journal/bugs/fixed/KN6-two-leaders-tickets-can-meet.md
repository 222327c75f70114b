# KN6: Two flushes can draw one name at a takeover

- **State:** fixed
- **Test:** `catalog::tests::names::equal_tickets_of_two_leaders_give_different_names` and `simulation::names::a_leader_gives_tickets_only_for_versions_that_it_wrote`

[The journal](N-two-files-can-get-one-name.md) had left it: 4 in 100 million takeovers, by computation. It was never seen.

The version at which a leader takes over is named with the tickets of both leaders, whose counters know nothing of each other. Two bits of a name now say whether its ticket is of the leader that wrote its version, of an earlier one or of a later one.
That needs no longer names. Tickets recur after a million heartbeats in place of four million. The test was not run against the old code.

Chance remains if two leaders in a row hand out tickets for one version, of which the first writes nothing, and beside nodes of earlier releases.

**Thought out, and not built.** A node could name nothing until its leader has written a version. That would end the chance, and refuse writes for a moment at every takeover.

## How it ended
A version is now named only with tickets of the leader that wrote it.

**The first attempt** (commit d0188541) had every leader write a version before it answered anyone. That deleted the most code, and failed `queries_go_on_while_looks_for_the_last_commit_fail`: while no leader can write, one must still answer queries.

**The fix.** A new leader answers at once, gives no ticket, and writes a version without waiting for a commit. Nodes go on with the last ticket that they had of its predecessor, whose version they are still naming, so a takeover refuses no write. Only a node that has never heard that predecessor waits, for one write. A node whose commit is applied by a leader that it has not heard asks for a heartbeat before it goes on.

One bit still sets apart the tickets that a leader of 0.3 gives before its first version. Nodes of 0.3 draw their names at random during that one write.
