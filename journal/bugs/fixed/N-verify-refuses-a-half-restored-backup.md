# N: `verify` refuses a backup whose restore was cut short

- **State:** fixed
- **Test:** `accidents::backups::a_backup_whose_restore_was_cut_short_can_be_verified_and_copied`

Independent testing saw it once. `verify` said "no catalog" and advised a recovery, though a node would have restored the backup whole. `backup` could not copy it either.

A restore opens a metadata DB early, and writes its head last. The commands took any metadata DB for a finished restore. They now go by the head, as the restore does. The test was seen to fail without the fix.
