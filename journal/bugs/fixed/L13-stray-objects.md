# L13: A stray object stops every start, or stops `recover`

- **State:** fixed
- **Test:** `accidents::salvage::control::stray_objects_in_a_bucket_stop_neither_a_start_nor_a_recovery`, `accidents::salvage::control::in_a_folder_strays_are_left_alone_and_half_written_files_are_deleted`

## How it showed

A `.DS_Store` or a folder marker in `catalog/store/` was taken for a second store. A key with `//` or a control character failed every listing of its folder. A folder marker under `catalog/` failed `recover` after it had put the old catalog out of use.

## Cause

The client of the bucket fails a whole listing for one name that it cannot represent, and lists a marker under a name that cannot be read. The check for two stores counted any object.

## Fix

Such names never reach the catalog. They are cut out of S3's replies (`store/src/foreign.rs`), and a folder is listed by our own walk (`store/src/folder_listing.rs`). Manifests' copies, marks and checkpoints count only under the exact names that Stratum gives them.
`recover` moves only what is in SlateDB's own folders.

## Cost

Each page of a listing is scanned twice more. Not measured.

## Review

A second engineer found one more way in which `recover` failed after it had put the old catalog out of use: the manifest's two copies were of different stores, which it noticed last. It now looks before it changes anything.
A damaged manifest stopped it with "restore it from a backup", and a damaged copy was blamed on the other. The error now names the right one and says to delete it, after which `recover` works
(`accidents::salvage::control::a_manifest_that_is_damaged_or_foreign_stops_a_recovery_before_it_changes_anything`).
