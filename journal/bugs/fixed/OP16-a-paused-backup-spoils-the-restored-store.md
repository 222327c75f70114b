# OP16: A paused backup spoils the restored store

- **State:** fixed
- **Test:** `simulation::commands::no_write_of_a_backup_harms_the_store_that_is_restored_meanwhile`

Found by independent testing. The run woke, and uploaded files whose names had later versions than the restored catalog. No node could then start.

A restore now skips to the version of the last `.begun` marker, and a run reads its lease between that marker and its first upload. Late files are [leftovers](OP8-keep-all-deletes-a-backups-newest-files.md). A command's work also stands still while its lease has lapsed: see [the design](../../backups-and-late-writes.md).

The test passes. It was not seen to fail without the fix. The script that first showed the bug is broken on 040acfe7, and now holds.
