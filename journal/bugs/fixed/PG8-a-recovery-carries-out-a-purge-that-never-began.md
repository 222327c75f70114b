# PG8: A recovery carries out a purge that never began

- **State:** fixed
- **Test:** `accidents::purges::a_recovery_carries_out_no_purge_that_was_not_committed`

Independent testing killed a node between the upload of its tombstones and their commit. The purge was never listed, but a later `stratum recover` removed its 100 records.

**Cause.** A recovery applied every object under `tombstones/`.

**Fix.** The last commit names each purge until it is erased, and its checkpoint does from then on. If both are there, and no data file is of another history, other tombstones are passed over.
Otherwise nothing can tell the two apart, and all are applied as before: someone did ask for each.

Tombstones that a recovery has given up are no longer named, so putting them back later does nothing. That recovery says to purge again.

The test's steps, as a script, fail on 0.2.0. The outside script failed before and holds now.
