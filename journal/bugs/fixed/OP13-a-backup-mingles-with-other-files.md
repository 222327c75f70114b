# OP13: A backup mingles with other files beside a folder called `backup`

- **State:** fixed
- **Test:** `accidents::backups::a_target_in_the_store_or_with_other_files_is_refused`

Found by independent testing. A folder's name passed for proof of a backup or a store. It now takes a marker, a manifest or a catalog. Without one, files inside folders such as `data/` count as foreign too.

The test passes. It was not seen to fail without the fix. The script that first showed the bug is broken on 040acfe7, and now holds.
