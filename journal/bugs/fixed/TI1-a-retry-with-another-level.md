# TI1: Under a rule, a retry with another level is judged by the wrong rule

- **State:** fixed
- **Test:** `decide::tests::dropped::a_receipt_that_does_not_tell_its_level_has_a_retry_rejected_under_any_floor` in `stratum-dedup`
- **Caused by a fix:** ID2, for the double

Found by independent testing, under the rule `level:debug=20s`. Logs with uids that were stored as INFO and resent as DEBUG were doubled. Those stored as DEBUG, dropped, and resent as INFO were acknowledged and not stored, on 0.2 too.

**Cause.** A receipt did not say how its row is stored. So whether that row had been dropped was worked out from the retry's level and service, which a name need not cover.

**Tried and undone.** The row was sought under a floor of any level, and the record stored again if none was found. But it was sought at a time that the receipt only seemed to give. That doubled retries whose level had not changed, and undid purges: [TN1](TN1-a-recovered-receipt-hides-its-row.md), [TN2](TN2-a-retry-without-its-observed-time.md).

**Fix.** Receipts now say it (`dedup/src/stored_as.rs`). Only a try that stores a row describes it, and a file keeps the descriptions for a recovery.

| the record | what shows that its copy was dropped |
|---|---|
| A uid without a time, a line, an `_id` | Its receipt has the row's time and level. No data file is read |
| A line or an `_id` that comes under another service | The receipt has a checksum of the service. The footers of that time give its name, or show that it has no row there |
| A uid with a time | Its id has no receipt, but covers the time and the service. So its row is there or nowhere, which is what [the id window](../../id-window.md) rests on too |
| A log without a name or a time | [TI3](TI3-a-resend-moves-a-shared-receipt.md) |

A tombstone spares any of them. A uid with a time gets a *mark* when it is stored again, an id whose revision lets only one of two such tries commit.

A byte for the level beside each id without a receipt was turned down. After the window the rows must answer anyway, so it would have been a second rule for the first twelve hours.

**What the model found** in the first version of this fix, all before it was committed:

- Two requests of one batch both stored a dropped log. That one was in ID2's fix too.
- After a recovery, the receipt of a try that had left a line out outranked that of the try which stored it again.
- The id of a place expired before its row, if a try without holes had stored that again.

It passes 100,000 seeds, and fails at once if receipts describe nothing. It models the searches. The real ones are in `tests::dropped_rows` of `stratum-ingest`, and in the end-to-end test, which failed as a known issue before the fix.

**Cost.** A receipt takes 56 bytes of memory in place of 48, and about 3 more in the bucket if it describes a row. A retry of logs with a uid and a time reads their rows if a rule has dropped any level at that time, and asks about ids twice.

**Receipts of release 0.2** describe nothing, nor do those that passed through its leader. But that of a log with a uid has the time of its row, unless a recovery made it. So in a catalog that was never recovered, such a log from OTLP is sought at that time, whatever its level (`a_log_with_a_uid_under_a_receipt_of_release_0_2_is_sought_at_any_level`, which failed as a known issue before).

**What is left.** After a recovery, and for a line or a document, the retry's own level decides, and a search can only spare the log. So one that 0.2 stored as DEBUG is still left out if it comes again as INFO after the drop.
A recovered receipt may have the time of a try that stored nothing, so only a read of all the service's rows could tell. And a line's row may have another body than its retry, so a miss proves nothing. It ends when those ids expire.
An outside fuzzer also lost logs without a time at an unchanged level, in 8 of 320 requests of one run. In those that were read, 0.2 had stored them, a retry had been left out, a rule had dropped them and the catalog had been recovered.
The likely cause is that same receipt, whose time lies above the floor. Independent testing reduced it to a history without chance, which loses the logs with a uid on 9b607ce3 too, and loses none without release 0.2 or without the recovery. So it is older than the fixes of [TU4](TU4-an-older-leader-strips-the-stamps.md). It has no test of its own.
A log without a name is taken to have the level that it had, though another release's parser may find another in its text.

**On real nodes.** The outside scripts of TI1, TI3, TN1, TN2, TN3, TN5 and TP2 hold. So did four racing resends through two nodes, of logs that 0.2 and this release had stored, after each of two drops.

**Outcome.** [One rule for retries](../../one-rule-for-retries.md) ended the rest. Under any floor, a receipt that does not describe its row has the retry rejected and counted, whatever its time.
