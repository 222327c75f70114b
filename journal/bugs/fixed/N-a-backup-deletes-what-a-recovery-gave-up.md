# N: A backup deletes the last copy of records that a recovery has given up

- **State:** fixed
- **Test:** `simulation::commands::a_backup_keeps_the_last_copy_of_what_a_recovery_has_given_up`

Found by reading, while looking for the mistake of [OP5](OP5-an-old-copy-overwrites-a-newer-backup.md) elsewhere. A store loses a data file, and `recover --keep-all` goes on without it. The next run from cron then deleted that file from the backup.

A run now refuses if the store has been recovered since the last one, and cannot account for an unexpired file of the times that it lost. It says to copy the files back, or to use another `--to`.

The test passes. It was not seen to fail without the fix.
