# TU4: Once 0.2 has led, a second resend of dropped logs is acknowledged and not stored

- **State:** fixed where no log under the receipt states a time
- **Test:** `a_second_resend_stores_what_was_dropped_though_release_0_2_has_led` in `stratum-dedup`; open: `known_issue_release_0_2_forgets_the_stamps_of_logs_beside_one_with_a_time`

Found by independent testing. It is what was left of [TI3](TI3-a-resend-moves-a-shared-receipt.md). Before `stratum upgrade`, a resend stored the dropped DEBUG logs of a request again, and then 0.2 led for 25 s. After the INFO logs were dropped too, another resend got a plain 200 and stored none.

**Cause.** A leader of 0.2 strips a receipt's stamp. Its newest time then stood in, which the first resend had moved.

**Fix.** That of [TU3](TU3-purged-logs-without-a-time-return.md): the oldest time is the first stamp. Logs that were stored again have marks, which 0.2 keeps.

**What is left.** Beside a log that states a time, the oldest time may be that log's. To go by it would double live logs and undo purges, so the loss remains there. The stamp would have to lie in a field that 0.2 keeps.

The outside script failed before and holds now. The new test was not run against the old code.
