# E13: A JSON retry with its keys in another order is doubled

- **State:** fixed
- **Test:** `identities::a_retry_is_known_however_it_is_spelled`

## How it showed
The same request with sorted keys was stored twice, even under one `Idempotency-Key`.

## Cause
Ids were hashes of the protobuf that the JSON was turned into, whose fields lay in the order in which they came.

## Fix
What is hashed is the decoded record (`dedup/src/digest.rs`). So the encoding, the order of fields and spelled-out defaults make no difference.

## Cost
See [record-ids.md](../../record-ids.md#what-it-costs).

## Review
A second engineer checked that the hash covers every decoded field of a log without a uid, each with its length. No other case was run.
