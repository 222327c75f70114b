# OP11: A paused backup deletes the documents of the restored store

- **State:** fixed
- **Test:** `simulation::commands::no_write_of_a_backup_harms_the_store_that_is_restored_meanwhile`

Found by independent testing. `saved/` was mirrored after the target's lease had been given up. A run now unpacks documents under the lease, and only with writes that a restore makes too, or deletions of lower revisions: see [the design](../../backups-and-late-writes.md).

The test passes. It was not seen to fail without the fix. The script that first showed the bug is broken on 040acfe7, and now holds.
