# ID12: A lone late log is dropped beside a rejected one

- **State:** fixed
- **Test:** `selection::tests::by_rows::one_log_out_of_a_stored_block_is_new_unless_ids_were_lost` in `stratum-dedup`

Found by independent testing. After the id window, a new log that was alone in its block and equalled a stored row was dropped if another block of its request had a log that was too old.

The rule for rows asked whether the request had a refusal, where it meant the block. That rule now applies only where ids are lost, and has no such condition. [The ids of such logs last](../../lasting-pairs.md).
The test and the outside script failed before, and pass now.
