# N: Under a limited key, one document of another service costs a shipper its batch

- **State:** open
- **Test:** `shippers::known_issue_a_foreign_document_costs_a_limited_shipper_its_batch`

Found by independent testing, on the bulk API and Loki's. Release 0.2 does the same. Nothing is acknowledged, and the node logs the 403 and raises `StratumDataDropped`.

**No reply both cures it and keeps the promise** that such a request gets a 403 and stores nothing. A reply that stores the other documents breaks that promise. After a final refusal, shippers drop the batch. After one to retry, they send the same batch for ever, and all later lines wait behind it. None divides a batch, as the follower does.

**If the promise may change,** `Intake::reject_forbidden_services_singly` is the cure, with a 403 in the item as Elasticsearch gives.
