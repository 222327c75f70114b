# OP9: A resend after a recovery brings back purged logs that state no time

- **State:** fixed, for records that are stored at level 3
- **Test:** `accidents::purges::a_recovery_gives_back_the_ids_of_purged_records_without_a_time` and `so_does_an_ingester_without_a_recovery`, and `a_purged_record_with_a_key_and_no_time_stays_purged`

Independent testing purged logs with a uid and no time, lost a file or the ids, recovered, and resent as the manual says. They were all stored again.

**Cause.** A recovery makes ids again from rows, and a purged record has none. Its tombstone is found by time, and such a log has another at each try.

**Fix.** A purge stores, with its tombstones, the timeless ids that a recovery would have made from the rows. The recovery adds them. Release 0.2.0 skips the new field.
To make the id from a tombstone cannot work: its fingerprint is a hash that covers the stamp. To try every stamp for every resent log would take their product in hashes.

Without a recovery, an ingester gives them back (`ingest/src/purged_ids.rs`). When a look-up says that ids are lost, and its batch has records without a time, it first commits the ids of the tenant's purges again. It does so once for each purge, loss and process. Only those records wait for it.
To consult the tombstones for each batch was turned down: a purge's ids take up to 160 MB, which no cache would hold.

**What is left.** Purges of 0.2.0 have no such ids. Nor has a record without a time that came under a key, since its row does not give its id. Its unpurged neighbours are doubled in that case too.

**Cost.** Up to 80 more bytes for each such log, and a small node takes about half as many records in one purge.

The test fails on 0.2.0. The outside script failed before and holds now.

The second test was seen to fail without its fix.

## How it ended
The row of such a record now has [its ids in the column `_name`](../../ids-in-rows.md), so a purge keeps them as it does those of uids. Rows from before level 3, and purges of 0.2.0, have none. That ends with one retention. To hash each resent log with every stamp of its service's tombstones was turned down again, for the same cost.
