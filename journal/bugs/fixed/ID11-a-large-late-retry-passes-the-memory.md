# ID11: One large late retry takes a node past its memory

- **State:** fixed
- **Test:** `tests::late_retries::a_large_late_retry_is_sought_in_slices` in `stratum-ingest`

Found by independent testing. A late retry of 800,000 short logs took an ingester of 512 MiB to 575 MiB.

The search held several maps with an entry for each record, outside any reservation. To charge them would not help, since such a request already has the whole budget. So a request is sought 131,072 rows at a time, the maps are sorted lists, and what stays for each match is 40 bytes.
The outside script was broken before, and holds now, though its logs [keep their ids](../../lasting-pairs.md) and are no longer sought. The test shows that slices give the right answer. It measures no memory, and was not seen to fail.
