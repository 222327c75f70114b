# TI3: After one resend under a rule, a request's other logs are acknowledged though they are gone

- **State:** open
- **Test:** `dropped_rows::tests::known_issue_a_resend_moves_the_stored_times_of_all_its_logs` in `stratum-dedup`

Found by independent testing. A request with a key has debug and info logs without times or uids, and each level has its own rule. A resend rightly stores the dropped debug logs again.
A later one, after the info logs were dropped too, gets a plain 200 and does not store them. It is what is left of ID2.

**Cause.** Such logs share the receipt of their request, block or pair. The first resend moves its `newest_row`, which is then taken for the time of every log under it.

**No fix was built.** These were thought out:

| | why not |
|---|---|
| Go by `oldest_row` | Every later retry would double the debug logs |
| Work out from the rules which logs the last resend stored | It is wrong after two resends, or a change of the rules |
| Give each log that is stored again an id of its own under every shared id, and leave the shared receipts alone | It would be exact. But each resend must ask twice, and a regrouped one makes new shared ids, whose receipts must then get the old times |
