# KN33: `recover --keep-all` can double many records

- **State:** undecidable, and [stated in the manual](../../docs/recovery.md#what---keep-all-can-double)
- **Test:** `accidents::salvage::uploads::keep_all_keeps_an_upload_beside_its_retry_if_its_marker_is_lost_too`

Independent testing found it: with `catalog/`, `checkpoints/`, `spare/` and `unlisted/` lost, 7,640 logs became 16,040, with exit code 3.

The command keeps whatever may be the last copy of a record. For the case of the test, [two histories leave the same objects](N-an-upload-outlives-its-retry.md#still-open), and in one of them the upload has such a copy.
[Other cases](N-keep-all-doubles-records.md) could be narrowed, but the command is taught no new ones, since earlier rules of that kind have lost records. Nothing was tried.
