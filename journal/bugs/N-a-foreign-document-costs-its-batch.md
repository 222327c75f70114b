# N: Under a limited key, one document of another service costs a shipper its batch

- **State:** fixed
- **Test:** `shippers::a_foreign_record_costs_a_limited_shipper_no_other`, `go::collector::values::a_service_that_the_key_may_not_write_costs_no_other`

Found by independent testing, on the bulk API and Loki's. Release 0.2 does the same. The supplied Collector had it too, after its ack.

**Cause.** The manual promised that such a request gets a 403 and stores nothing. After a final refusal, shippers drop the batch. After one to retry, they send the same batch for ever. None divides it, as the follower does. So for a shipper no reply keeps both that promise and the other records.

**Fix.** The promise yields only where it loses records. In a bulk or Loki request without an `Idempotency-Key`, which no shipper sends, and in OTLP with `Stratum-Acknowledged`, the foreign record fails alone, as any other bad one does there. It is still never stored, and its sender is told. Every other request is refused whole, and so is one of which nothing could be stored.
Before any record is given up, the node asks whether the key is being widened, as it did before a 403. If so, nothing is stored, and the sender is told to retry.

**Turned down.**

- A 403 in the foreign item and a 429 in the others, with nothing stored. That keeps both promises for shippers that resend single items. But rsyslog does not, and Loki's API has no items.
- A 403 from Loki's API after storing the others. Fluent Bit retries anything but a 400, and so would store them again.
- A setting of the key or of the URL. The default would go on losing records.

**Cost.** A program without a key that sends such a batch again, as after its key is widened, doubles the other records unless they have ids or certain times. At first even those were doubled: see [TT6](TT6-a-retry-under-a-wider-key-is-doubled.md).

With the former server the first test fails, and the second was still waiting for its records after 100 s.
