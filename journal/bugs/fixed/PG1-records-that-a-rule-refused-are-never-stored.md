# PG1: Records that a rule once refused are acknowledged and not stored

- **State:** fixed
- **Test:** `removal::rules::a_retry_stores_just_what_a_rule_once_refused`, `record_ids::holes::tests::each_record_is_stored_by_the_first_try_that_accepts_it`

Independent testing found it three times. `level:debug=1h` refused half of a request. After the rule was removed, the request got a plain 200 and that half stayed missing.

**Cause.** A receipt is one range of times, because "what is accepted at any moment is one range of times". Only a comment said so, and rules made it false.
The same mistake was there without rules: a keyed line of `/api/v1/lines` counts as stamped, so any receipt covered it, although it is refused for the time that the parser finds in it.

**Fix.** The builder of ids now works out for itself whether the refused records can be told from the rows by time, whatever refused them. If not, the try has *holes*: each unnamed row gets an id for its place in its block or request, and the receipts say that they cover nothing.
A later try that meets such a receipt takes the same ids and asks again. Two tries that race conflict on those ids as on any others.

| turned down | why |
|---|---|
| Store the refused records, and let the rule hide them | What a reply rejects would appear when the rule is undone, and a sender without an identity that resent it would double it |
| Hash the refusals into the request's id | Cutoffs move, so retries would get new ids and double their rows |
| Store no receipt where a rule refused a record | Pairs are made of accepted records only, so a retry with other refusals would match nothing |
| A bitmap in the receipt | Receipts have a fixed size in every segment and message |

**Cost.** A request with holes has one more lasting id for each unnamed log, about 38 bytes, and its retry may ask twice. Other requests pay nothing.

**Limits.** Receipts that 0.2.0 stored keep their holes. A node of 0.2.0 skips the new field, and so reads the receipt that it would have written itself. A retry that is also cut differently can still double logs between refused ones, as docs/deduplication.md says.

The end-to-end test fails on 0.2.0. The unit test needs the new code, so it was not seen to fail. The outside scripts failed before and hold now.

`removal::model` plays seeded histories of whole retries, rules, purges, a recovery and a restore on a real node, and fails on 0.2.0. At first it allowed no rejection but a rule's. That was too strict: if rules leave only two logs of a retry, the match is not certain, and the reply says so.
