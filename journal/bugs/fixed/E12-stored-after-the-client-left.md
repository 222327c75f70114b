# E12: A log without an identity is stored though its client has hung up or been refused

- **State:** fixed
- **Test:** `rows_without_an_identity_are_not_committed_once_their_client_has_gone`, `a_write_without_an_identity_that_is_dropped_stores_nothing`, `go::collector::a_line_without_an_identity_is_stored_once_though_its_reply_is_lost`

## How it showed
A client hung up during the upload, or the node answered 503 while the bucket hung. The line was stored all the same, and its retry doubled it.

## Cause
A flush did not know whether anyone still waited for its answer.

## Fix
A request that has rows without an identity is withdrawn once no client waits for it: before its flush, and again between the upload and the commit. The rest of its batch is then written again.
[A 200 that is lost](../N-block-without-identity-is-doubled.md) still doubles such rows, so `deploy/collector.yaml` gives a uid to each log that lacks one, ahead of its queue.

## Cost
Such a hang-up during an upload costs the others in the batch a second upload. A client that hangs up and never retries no longer has those rows stored.
The Collector's uids are stored with each log. A program that sends a log to that Collector twice [gets two uids](../N-a-retry-to-the-collector-is-doubled.md), unless its times are certain. The Collector of the tests has one more processor.

## Review
In the run of [E06](E06-cut-block-with-coarse-times.md#review) clients gave up after 0.1 s on a third of their tries, but all their blocks had an identity. The withdrawal of the others was read for races, and none was found.
