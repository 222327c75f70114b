# TI3: After one resend under a rule, a request's other logs are acknowledged though they are gone

- **State:** fixed
- **Test:** `removal::rules::each_resend_stores_the_logs_that_have_been_dropped_since_the_last`, and the model in [TI1](TI1-a-retry-with-another-level.md)

Found by independent testing. A request with a key has debug and info logs without times or uids, and each level has its own rule. A resend rightly stores the dropped debug logs again.
A later one, after the info logs were dropped too, got a plain 200 and did not store them. It is what was left of ID2. The store's own retention had the same fault, once a resend had made a request's id outlast its first rows.

**Cause.** Such logs share the receipt of their request, block or pair. The first resend moves its `newest_row`, which was then taken for the time of every log under it.

**Fix.** A shared receipt now has a *stamp*, before which none of those logs was stored. A regrouped try passes the stamps that it was told on to its new receipts.
A log that is stored again gets *marks*: ids of its own, whose receipts have its new time (`dedup/src/record_ids/marks.rs`). They are asked about only if a stamp lies below a floor, or if a try adds logs to a stored piece.
If a log's own ids have expired while that of its request lasts, and no id is lost, it is stored again.

| turned down | why |
|---|---|
| A time for each level in the receipt | Rules go by service too, and a request has many |
| A mark by the log's content alone | Two equal logs of different requests would share it, and one would be lost |
| Marks under each pair | Unrelated blocks have the same pair of such logs |

**Cost.** Such a resend asks twice, and stores up to three ids for each log that it stores again.

**Limits.** All are doubles of a log with neither a name nor any time, after it was stored again once: in a piece that shares no log with a uid or a fine time with the one that stored it, or in a request with over a million ids.

The outside script failed before and holds now. The new end-to-end test was not run against the old code; the known issue that it replaces showed the same.

Later testing found [TU4](TU4-an-older-leader-strips-the-stamps.md), and that this fix caused [TU7](TU7-fresh-writes-with-old-lines-take-turns.md) and [TU8](TU8-a-large-resend-gets-a-413.md).
