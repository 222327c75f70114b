# N: Once ids are lost, a new log is left out for an equal row of its own batch

- **State:** fixed
- **Test:** `decide::tests::by_rows::a_new_log_that_equals_a_row_of_its_own_batch_is_stored_where_ids_are_lost` in `stratum-dedup`

Found by `retries_are_known_after_their_ids_are_lost` in `stratum-catalog`, with `STRATUM_SIMULATION_SEEDS=0..3000`. CI plays its first 40 seeds. It failed with "acknowledged event …, not stored" at seeds 911, 1863, 2330 and 2586 on release 2d182926. Later changes to the registrars' reads made those seeds play other stories, and the same fault then showed at 2061 and 2719.

All six have one history. A block of one log, dated within the times of lost ids, equals a log of another block that the same batch is about to store. It is left out, and `partial_success` counts it.

**Cause.** Where ids are lost, a block whose logs all equal stored rows is taken for a retry. `Pass::evidence` counted the rows that the batch itself adds among those, though none of their ids can be lost. The same two blocks were both stored if they came in different batches, or in a batch without any retry.

**A wrong guess.** It first looked like the limit that the manual [states for lost ids](../../../docs/deduplication.md#if-ids-are-lost), with a judge that overlooks the batch's own rows. But here the ids can tell a retry from a new log, so the judge was right and is unchanged.

**Fix.** The rule for lost ids applies to a block only if one of its logs equals a row that was stored before the batch.

**Cost.** None in reads or ids. A block whose only equals are in its own batch is decided as in a store that has lost nothing.

**What is left.** The same search found [a double](../N-a-third-try-doubles-a-log-once-the-first-receipt-is-lost.md) with another cause.
