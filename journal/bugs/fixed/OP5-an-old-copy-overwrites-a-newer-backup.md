# OP5: A restored old copy overwrites a newer backup

- **State:** fixed
- **Test:** `simulation::commands::a_restored_copy_replaces_no_later_backup_of_the_original`

Found by independent testing. After a drill, `stratum backup` from the restored weekly backup cut the hourly one from 5,100 records to 100. The run compared the store's id, which copies share, and snapshot numbers, which jump at a restore.

`backup/earlier.rs` now asks the store's history. The snapshot's version and epoch must be known to be in it, and so must each file of an unfinished run. Unknown counts as no. `backups_go_on_through_restarts_and_recoveries_of_their_store` guards the other side.

It costs one more read of the last snapshot. A store that has had over 1,024 leaders since its last backup needs a new `--to`. A store that was restored from the target's own newest snapshot may still go on with that target, as after a real disaster. The original is then refused.

The test passes. It was not seen to fail without the fix. The script that first showed the bug is broken on 040acfe7, and now holds.
