# ID11: One large late retry takes a node past its memory

- **State:** fixed
- **Test:** `tests::late_retries::a_large_late_retry_is_sought_in_slices` in `stratum-ingest`

Found by independent testing. A late retry of 800,000 short logs took an ingester of 512 MiB to 575 MiB.

The search held several maps with an entry for each record, outside any reservation. To charge them would not help, since such a request already has the whole budget. So a request is sought 131,072 rows at a time, the maps are sorted lists, and what stays for each match is 40 bytes.
The outside script was broken before, and holds now, though its logs [keep their ids](../../lasting-pairs.md) and are no longer sought. The test shows that slices give the right answer. It measures no memory, and was not seen to fail.

## It came back with the one rule
The rule reads rows for every cut retry, and the same export took a node of 512 MiB to 580, within the id window too. Release 0.3 peaks at 362.
Each row had room for three receipts, in 224 bytes, and each record of a run was listed four times. With the receipts boxed and the repeats left out, the peak is 420 MiB within the window and 438 after it. An assertion holds the size. That memory is still charged to no reservation.
