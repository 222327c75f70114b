# OP7: A killed backup raises the format of the last finished one

- **State:** fixed
- **Test:** `simulation::commands::a_backup_has_the_format_of_its_snapshot_until_the_next_is_finished`

Found by independent testing. A run overwrote the backup's manifest first. So after `stratum upgrade` a killed run left the old snapshot under a format that the last release refuses.

A run now only creates the manifest at its start. It raises the format after its snapshot, to that snapshot's level, and so does a restore. Between the two, an earlier release is kept out by the level in the snapshot. Raising it just before the snapshot would have left a window of one request. A format is now raised by a conditional PUT, so a late one lowers none.

The test passes. It was not seen to fail without the fix.
The script that first showed the bug holds with 040acfe7 as the earlier release. It was not run with 0.1.
