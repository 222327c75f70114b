# N: A node without a leader gives a snapshot that the leader calls unknown

- **State:** fixed
- **Test:** `simulation::sickness::a_node_without_a_leader_gives_no_snapshot_that_the_leader_calls_unknown`

## How it showed
On one build, seed 454 of `the_invariants_hold_while_links_are_slow_and_the_bucket_is_full` failed with `UnknownVersion(53)`. A query had been given snapshot 53, and a second query at that snapshot was told that there is none, an error that no client retries.

## Cause
A version is written twice, to the ledger and to its copy in `commits/`, and is published once both are durable. A bucket that fills between the two takes one and refuses the other. The leader then stays on, read-only, at the version before.

A node that cannot reach a leader while the bucket is full reads the ledger itself. If the highest copy is one version short of the ledger, it answers from the earlier version and marks the answer stale.
But it took the copies from the leader's `recover`, which has lately listed them only from the ledger's last version on, because the others pile up while deletes are refused. So it never saw the copy of the version before. It took the empty list for a store without copies, and gave the ledger's last version as fresh.

The replay shows this: node 0 read a ledger at 53 and listed no copies. Node 1 was at 52, and found that the highest copy was 52, so `check_not_pending` had no sign of 53.
No acknowledged record was missing from any answer. No release has the bug.

## Fix
When that list is empty, the node lists the copies again from the version before. Without this the test fails with `UnknownVersion`. With it, seed 454 passes on the build where it failed, and seeds 0 to 999 pass on this one.

## Cost
One more listing for each reading by a node without a leader, and only if the ledger's last version has no copy. No request changes while a leader answers.

## Review
A second engineer read the fix, and ran its test, but not without the fix. Version 0 is refused before the subtraction. The second listing sees the copies that the old filter let through, so a store without copies is read as before.
A copy that arrives between the two listings can only make the answer stale, or rightly fresh. No fault was found.
