# N: A recovery doubles a retry that crossed the upgrade and was shuffled

- **State:** fixed
- **Found by:** a reviewer, by reading
- **Test:** `file_ids::tests::a_shuffled_repeat_is_known_across_an_upgrade`. The old code keeps no id that its two files share, and it was not run against that.

## How it showed
It was not seen on nodes. A node of c796b1d uploads a block whose keys are not in order, and dies. The retry comes to a new node with its logs in another order. A recovery then keeps both files.

## Cause
A flushed file kept [its logs' former ids](N-a-recovery-doubles-a-retry-across-the-upgrade.md), but not that of the sorted block, whose ranks it lacked.

## Fix
It keeps that id, and those ranks in a new field of its lineage.
