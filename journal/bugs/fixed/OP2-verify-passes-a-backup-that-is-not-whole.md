# OP2: `verify` passes a backup that lacks its ids, or has a damaged document

- **State:** fixed
- **Test:** `accidents::backups::verify_names_a_backups_damaged_ids_and_every_object_is_in_a_known_folder`

Found by independent testing. `verify` read only what the snapshot lists as entries, and a later run took a document for copied if its path was there.

`backup/verification.rs` now reads both copies of each object of a backup's ids, parses every document and state, and compares those with the snapshot's bytes. A run or a restore mends a document that is cut short or empty (`a_lost_document_stays_in_the_backup_and_a_damaged_one_is_named_and_mended`).
Checking a backup now downloads its ids twice. The ids of a live store are still not read by `verify`, since merges replace them all the time.

The test passes. It was not seen to fail without the fix. The script that first showed the bug is broken on 040acfe7, and now holds.
