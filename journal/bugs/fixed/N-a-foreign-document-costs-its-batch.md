# N: Under a limited key, one document of another service costs a shipper its batch

- **State:** fixed
- **Test:** `access::foreign_records`, `go::collector::values::a_service_that_the_key_may_not_write_costs_no_other`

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

## Outcome

The promise was what caused the loss, so it was changed: a foreign record fails alone, and the reply counts it. That is c6c5e9d2 again, with three differences.

- The record is given to the identity with its verdict, as one that a retention rule rejects. So the identity does not depend on the key, and a retry under a wider one stores only what is missing ([TT6](TT6-a-retry-under-a-wider-key-is-doubled.md)).
- It holds on every route, with or without an `Idempotency-Key` or `Stratum-Acknowledged`. The first attempt chose by those headers, to keep the old promise for some senders. But a Collector at its defaults sends neither, and loses its batch too. Only `/v1/lines` still refuses a request whole: the follower divides its batch at a 403, and keeps the forbidden lines.
- The fault checker now demands that exactly the allowed records are stored, once, and that the reply counts exactly the others.

A request with no allowed record still gets a 403, which names the service. While a key may be about to be widened, the request is told to retry, and no record is given up. `winston-loki` learns of the rejection only by [a header](WB4-a-bare-client-gets-a-204.md).
