# N: Old and new nodes refuse each other's snapshots after all catalog nodes were down

- **State:** ended: [rolling upgrades begin at 9246220c](../../feature-level.md#what-was-deleted)
- **Found by:** a tester of 08b98cda, by reading. It repeats on real nodes
- **Test:** `catalog::tests::upgrade::known_issue_a_leader_that_followed_no_other_has_numbers_that_an_old_node_lacks`

## How it showed
Both nodes with the `catalog` role were stopped together, and came back upgraded. A query node of c796b1d then gave a 400 for the new nodes' `snapshot`, and they gave a 410 for its own.
If they were replaced one at a time, each read the other's. No answer was wrong, and queries without `snapshot` were answered.

## Cause
A leader that was not following another cannot tell a restart from a restore, so it [skips numbers](N-a-restore-reuses-snapshot-numbers.md#the-cure-of-bare-numbers). The old release knows only versions.

## Why it is open
The old nodes cannot be changed, so a cure would have to keep the leader from skipping. Neither way was built:

- It must choose before it answers, when it has heard of no node. To skip nothing soon after an upgrade would let a store that is restored then answer an old number with other rows.
- To take the skip back once an old node calls would make numbers fall, which [breaks tails](N-numbers-fall-back-under-an-old-leader.md) on the new nodes.

## How it ended
No node of c796b1d runs beside a new one any longer. The test is gone.
