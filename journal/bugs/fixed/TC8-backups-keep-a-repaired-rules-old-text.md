# TC8: Backups keep the old text of a rule that was removed and saved again

- **State:** fixed
- **Test:** `backup::side_objects::tests::a_backup_follows_what_was_saved_and_keeps_what_was_lost`

Found by independent testing. Its revision had the same number again, and the mirror compared paths. A run now reads a document again if its time or length has changed. If the content differs, it gets a higher revision in the backup.

The test passes. It was not seen to fail without the fix.
The script that first showed the bug now holds.
