# OS1: One 409 from the bucket destroys a backup that exits with 0

- **State:** fixed
- **Test:** `backend::tests::a_409_is_an_outage_unless_it_says_that_the_object_exists`

Found by independent testing. The bucket answered the PUT of a backup's snapshot with 409 `OperationAborted`, which means "nothing was written, try again". `stratum backup` reported success, deleted the earlier snapshot and exited with 0. No node opened the backup any more.

## Cause
Two mistakes met. The client library reports every 409 as `AlreadyExists`. And `Bucket::write` took a condition, of which "always" was one, and returned `None` for "not written". No caller that passed "always" looked at that.

## Fix
- `store/src/absence.rs` already lets a 404 through only if it names the object. It now lets a 409 through only if the PUT had `If-None-Match` and the reply's code ends in `AlreadyExists`, as Azure's does. Any other is an error of the connection, which is retried as a 500 is. This lies below every client, so SlateDB and saved documents have it too.
- `Bucket::write` takes no condition and returns nothing, so it cannot say "not written". `Bucket::write_if` is for the four callers that have one.

Turned down: asking with a HEAD whether the object is there after a 409. The retry gets a 412 if it is, which says the same.

## Cost
A store that answers a lost `If-None-Match` only ever with a 409 of another code would no longer pass the check at a node's start. None of the supported ones is known to.

The test was seen to fail before the fix, and to pass after it.
The script that first showed the bug now holds.
