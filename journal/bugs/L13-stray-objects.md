# L13: A stray object stops every start, or stops `recover`

- **State:** fixed
- **Test:** `accidents::salvage::stray_objects_in_a_bucket_stop_neither_a_start_nor_a_recovery`, `accidents::salvage::in_a_folder_strays_are_left_alone_and_half_written_files_are_deleted`

## How it showed

A `.DS_Store` or a folder marker in `catalog/store/` was taken for a second store. A key with `//` or a control character failed every listing of its folder. A folder marker under `catalog/` failed `recover` after it had put the old catalog out of use.

## Cause

The client of the bucket fails a whole listing for one name that it cannot represent, and lists a marker under a name that cannot be read. The check for two stores counted any object.

## Fix

Such names never reach the catalog. They are cut out of S3's replies (`store/src/foreign.rs`), and a folder is listed by our own walk (`store/src/folder_listing.rs`). Manifests' copies, marks and checkpoints count only under the exact names that Stratum gives them.
`recover` moves only what is in SlateDB's own folders.

## Cost

Each page of a listing is scanned twice more. Not measured.
