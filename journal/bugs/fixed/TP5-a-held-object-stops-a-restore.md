# TP5: One object that cannot be deleted keeps a backup from being restored

- **State:** fixed
- **Test:** `simulation::holds::a_backup_is_restored_beside_what_is_held`

Independent testing had the bucket refuse to delete a superseded file of a backup, or a marker under `backup/`. No node became ready on it, and `stratum recover` mostly failed too. Release 0.2 does the same.

**Cause.** A restore ended at the first deletion that failed.

**Fix.** It logs that and goes on. The files are unknown objects to the new store, which its sweeps retry. `backup/` counts for nothing once a leader has written a version.

`stratum backup` still exits with 1 beside such an object, since that may hold purged records.

The test fails without the fix. The script that first showed the bug now holds.
