# N: Snapshots' numbers fall back when a node of c796b1d takes the lead

- **State:** fixed
- **Found by:** a reviewer of 831e09a, by reading
- **Test:** `numbers_go_on_under_a_leader_that_drops_the_numbering`. On real nodes, with a standby of c796b1d, the case failed on 831e09a and now holds

## How it showed
A new leader has [skipped numbers](N-a-restore-reuses-snapshot-numbers.md#the-cure-of-bare-numbers), and an old standby then takes over. A tail on a new node, which holds a high number, gets a 400.

## Cause
The old release does not know the numbering in the catalog's head, and writes the head without it.

## Fix
A node that has a numbering keeps it when the old release writes a version without one, and writes it again when it leads (`State::follow`).

## Limits
A node that starts under the old leader numbers as that does, and refuses the others' numbers, as an old node would. [The guide](../../../docs/upgrading.md) says to keep each tail on one node meanwhile.

## Review
A second engineer went on to the end of that upgrade on real nodes, and found that [their numbers could stay apart](N-numbers-stay-split-after-an-upgrade.md).
