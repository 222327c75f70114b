# TT6: A retry across the widening of a key is doubled, though it has an `Idempotency-Key` or certain times

- **State:** fixed
- **Test:** `access::foreign_records::it_is_counted_and_a_retry_under_a_wider_key_stores_only_it`
- **Caused by a fix:** [N](N-a-foreign-document-costs-its-batch.md)

Found by independent testing. A request with two services was stored in part under a key for one. Sent again after the key was widened, its 20 stored logs became 40, over OTLP, Loki's API and the bulk API.

**Cause.** A forbidden record was dropped before the request got its identity. So the hashes of the request and of its blocks depended on what the key allowed.

**Fix.** The change that caused it was undone, so such a request is again refused whole.

Should that change return, a forbidden record must keep its place in the identity, as one that a retention rule rejects does. That was built: such a try always has holes, and each stored row gets an id for its place. The script that showed the bug passed with it.

## Outcome

The change has [returned](N-a-foreign-document-costs-its-batch.md#outcome), and a forbidden record keeps its place in the identity.
