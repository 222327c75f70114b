# E12: A log without an identity is stored though its client has hung up or been refused

- **State:** fixed
- **Test:** `rows_without_an_identity_are_not_committed_once_their_client_has_gone`, `a_write_without_an_identity_that_is_dropped_stores_nothing`

## How it showed
A client hung up during the upload, or the node answered 503 while the bucket hung. The line was stored all the same, and its retry doubled it.

## Cause
A flush did not know whether anyone still waited for its answer.

## Fix
A request that has rows without an identity is withdrawn once no client waits for it: before its flush, and again between the upload and the commit. The rest of its batch is then written again.
[A 200 that is lost](N-block-without-identity-is-doubled.md) still doubles such rows.

## Cost
Such a hang-up during an upload costs the others in the batch a second upload. A client that hangs up and never retries no longer has those rows stored.
