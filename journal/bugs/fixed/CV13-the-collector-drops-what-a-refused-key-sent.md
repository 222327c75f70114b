# CV13: The Collector drops what it has acknowledged if its key is wrong, expired or revoked

- **State:** fixed
- **Test:** `go::collector::values::records_wait_in_the_queue_until_the_key_is_mended`

Found by reading the manual. A key's expiry emptied the Collector's queues.

**Cause.** The exporter's list of codes that it retries is fixed, and has neither `UNAUTHENTICATED` nor `PERMISSION_DENIED`.

**Fix.** The supplied settings send `Stratum-Acknowledged: true`, and a node then words the refusal of a key as `UNAVAILABLE`. It logs that, and counts it in `stratum_exports_refused_total{cause="key"}`, which raises the alert for refused writes.

**Turned down.** A 503 for every sender's bad key breaks the promised 401. A record of a service that the key may not write is still refused for good: 64 such requests would stop the queue for every other program.

**Cost.** While the key is bad the queues fill, and then hold programs up. A node of 0.2 ignores the header.

With the former settings the test was still waiting when it was stopped after 200 s.
