# TT6: A retry across the widening of a key is doubled, though it has an `Idempotency-Key` or certain times

- **State:** fixed
- **Test:** `shippers::a_retry_under_a_wider_or_narrower_key_stores_each_record_once`, `record_ids::holes::tests::each_record_is_stored_by_the_first_try_that_accepts_it`
- **Caused by a fix:** [N](N-a-foreign-document-costs-its-batch.md)

Found by independent testing. A request with two services was stored in part under a key for one. Sent again after the key was widened, its 20 stored logs became 40, over OTLP, Loki's API and the bulk API.

**Cause.** A forbidden record was dropped before the request got its identity. So the hashes of the request and of its blocks depended on what the key allowed.

**Fix.** It keeps its place in the identity, as a record that a retention rule rejects does. Such a try always has holes: its receipts cover no row, and each stored row gets an id for its place. So a later try stores exactly the others.

**Cost.** Forbidden records are hashed, and each stored log of such a request that has no name takes one more id. No format changes.

The tests were not run without the fix. The script that first showed the bug failed before it, and passes now.
