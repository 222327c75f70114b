# KN6: Two flushes can draw one name at a takeover

- **State:** partly fixed
- **Test:** `catalog::tests::names::equal_tickets_of_two_leaders_give_different_names`; open: `known_issue_equal_tickets_of_two_later_leaders_give_one_name`

[The journal](N-two-files-can-get-one-name.md) had left it: 4 in 100 million takeovers, by computation. It was never seen.

The version at which a leader takes over is named with the tickets of both leaders, whose counters know nothing of each other. Two bits of a name now say whether its ticket is of the leader that wrote its version, of an earlier one or of a later one.
That needs no longer names. Tickets recur after a million heartbeats in place of four million. The test was not run against the old code.

Chance remains if two leaders in a row hand out tickets for one version, of which the first writes nothing, and beside nodes of earlier releases.

**Thought out, and not built.** A node could name nothing until its leader has written a version. That would end the chance, and refuse writes for a moment at every takeover.
