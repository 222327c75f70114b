# TC7: An outage of the disk counts as lost ids

- **State:** fixed
- **Test:** `accidents::failing_disk::a_retry_waits_for_a_disk_that_fails_altogether`, `bad_sectors_in_both_copies_of_the_ids_do_not_stop_writes_for_good`

## How it showed
Found by independent testing. A folder's disk gave `EIO` to everything for 22 s, and retries that came meanwhile were stored twice.

## Cause
Ids count as lost after 20 s of errors while the bucket answers other reads. The other read was of an absent name, which the kernel answers from its cache.
And an error that was not of HTTP counted against its object by default.

## Fix
`store/src/meaning.rs` alone says whether a failed read means *absent*, *unreadable* or *outage*, and outage is the default. In a folder an object is unreadable only if the error's number is that of a bad sector or of rights, and a file beside it can be written, synced and read back.
The catalog's own probe is gone. An error that loses its number on the way now makes a retry wait, where it used to double it.

The first test was seen to fail without the fix. The second guards the other side.

## What was tried and failed
- Taking every `EIO` for an outage. A bad sector in a flushed file would have stopped all writes for good.
- A probe in the catalog, for errors with an `io::Error` among their sources. It held alone, and did nothing once merged, since another fix had turned that source into a string ([TH3](TH3-the-fix-of-a-disk-outage-does-nothing.md)). Its test built its own error, so it still passed. That test is gone with its code.
