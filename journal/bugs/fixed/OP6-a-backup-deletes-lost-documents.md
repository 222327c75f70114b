# OP6: A backup deletes the only copy of documents that the store has lost

- **State:** fixed
- **Test:** `accidents::backups::a_lost_document_stays_in_the_backup_and_a_damaged_one_is_named_and_mended`

Found by independent testing. The mirror deleted whatever the store did not list. But a real deletion leaves a higher, empty revision.

`SideObjects::after` now keeps the backup's copy, and the command names it, if the store's is absent, damaged, emptied in place, or an older revision. The run still finishes: failing would stop the backups of records over one dashboard.

The test passes. It was not seen to fail without the fix. The script that first showed the bug is broken on 040acfe7, and now holds.
