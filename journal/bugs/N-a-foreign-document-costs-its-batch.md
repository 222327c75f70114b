# N: Under a limited key, one document of another service costs a shipper its batch

- **State:** tried and failed
- **Test:** `shippers::known_issue_a_foreign_document_costs_a_limited_shipper_its_batch`

Found by independent testing, on the bulk API and Loki's. Release 0.2 does the same. Nothing is acknowledged, and the node logs the 403 and raises `StratumDataDropped`.

**No reply both cures it and keeps the promise** that such a request gets a 403 and stores nothing. A reply that stores the other documents breaks that promise. After a final refusal, shippers drop the batch. After one to retry, they send the same batch for ever, and all later lines wait behind it. None divides a batch, as the follower does.

**If the promise may change,** `Intake::reject_forbidden_services_singly` is the cure, with a 403 in the item as Elasticsearch gives.

## Tried and undone

c6c5e9d2 let a foreign record fail alone in a bulk or Loki request without an `Idempotency-Key`, and in OTLP with `Stratum-Acknowledged`. It was never stored, and its sender was told. Before any record was given up, the node asked whether the key was being widened.

That ended the loss, but broke the promise. The fault checker demands it, and failed on seed 8. It also doubled retries across a widening of the key ([TT6](TT6-a-retry-under-a-wider-key-is-doubled.md)), and `winston-loki` lost the foreign entry with a 204. So it was undone.

These were turned down:

- A 403 in the foreign item and a 429 in the others, with nothing stored. That keeps both promises for shippers that resend single items. But rsyslog does not, and Loki's API has no items.
- A 403 from Loki's API after storing the others. Fluent Bit retries anything but a 400, and so would store them again.
- A setting of the key or of the URL. The default would go on losing records.
