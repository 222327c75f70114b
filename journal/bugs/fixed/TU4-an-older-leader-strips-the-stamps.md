# TU4: Once 0.2 has led, a second resend of dropped logs is acknowledged and not stored

- **State:** fixed
- **Test:** `decide::tests::dropped::a_log_that_only_a_shared_receipt_knows_is_never_stored_again` in `stratum-dedup`

Found by independent testing. It is what was left of [TI3](TI3-a-resend-moves-a-shared-receipt.md). Before `stratum upgrade`, a resend stored the dropped DEBUG logs of a request again, and then 0.2 led for 25 s. After the INFO logs were dropped too, another resend got a plain 200 and stored none.

**Cause.** A leader of 0.2 strips a receipt's stamp. Its newest time then stood in, which the first resend had moved.

**Fix.** A try that takes marks now writes them for every log that was stamped on arrival, even one that it leaves out. Release 0.2 keeps a mark's time. Marks outrank shared receipts, and are asked about whenever such a receipt describes nothing.
A log without a mark, under a receipt that has been revised, counts as the oldest there. That errs towards a double.

**Tried first.** The oldest time was taken for the first stamp, which is wrong beside a log that states a time. That case was a known issue, and failed until now.

**What the model found** once it had leaders of 0.2. Each was a loss or a double, and is fixed:

- A receipt that a retry adds had that retry's own times, so it passed for young and outlasted its rows. It now goes back to the stored copies.
- A log whose own id had expired with it passed for stored, under the id of its block or request.
- A second try in one batch did not see that the first had revised a receipt.

**Cost.** A cut retry of logs without a time, or a resend under a rule, stores up to three ids for each such log, and no longer only for those that it stores again. A retry of those that 0.2 stored asks twice.
If 0.2 itself revised a receipt, as when it first rejected some records of a request, a third try can double that request's logs without a time. That was read from the code, and not seen.

**Outcome.** [One rule for retries](../../one-rule-for-retries.md) ended the rest. Marks for stamped logs are gone, and a log that only a shared receipt knows is never stored again. A node of 0.2 no longer leads.
