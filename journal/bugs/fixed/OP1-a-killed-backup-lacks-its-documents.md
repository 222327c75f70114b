# OP1: A backup that is cut off before its documents counts as finished

- **State:** fixed
- **Test:** `simulation::commands::no_write_of_a_backup_harms_the_store_that_is_restored_meanwhile`

Found by independent testing. A run was killed after its snapshot and before `saved/`. `verify` passed it, and a node restored all logs and none of 15 documents.

The documents were copied by a second step, outside the protocol whose one PUT finishes a backup. Their bytes are now in that PUT. [the design](../../backups-and-late-writes.md) has the options and the cost.

The test passes. It was not seen to fail without the fix. The script that first showed the bug is broken on 040acfe7, and now holds.
