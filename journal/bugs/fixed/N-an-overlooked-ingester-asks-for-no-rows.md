# N: An ingester that ran through a recovery doubles the retries that were waiting on it

- **State:** fixed
- **Found by:** a tester of the fix of [forgotten ids](../N-forgotten-ids-double-retries.md)
- **Test:** `accidents::resending::an_ingester_that_was_overlooked_doubles_no_record_that_is_known_by_its_row`. It was seen to fail with the server of 61503e04.

## How it showed
A recovery had lost ids, and one ingester had not been stopped. Clients sent 400 logs to it again while the leader started. There were then 530, and in another run 630.

## Cause
A request gets the ids of its rows as it is decoded, for the times that the last heartbeat named. That heartbeat was from before the recovery, and the request then waited for the new leader.

## Fix
A request notes those times. If the leader names others by the time that it has answered, the request gets a 503, and its next try has the ids (`ingest/src/flush.rs`).
