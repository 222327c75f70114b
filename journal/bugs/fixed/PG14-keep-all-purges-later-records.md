# PG14: `recover --keep-all` purges records that were stored after a purge

- **State:** same as PG9
- **Test:** `accidents::purges::a_salvage_spares_equal_records_that_were_stored_after_a_purge`

Independent testing lost both checkpoints, after which nothing showed that a merged file was newer than the purge. [Matching the identity](PG9-a-purge-removes-later-equal-records.md) spares its rows.
A flushed file from before the search is still matched by content alone, since it may be another try of the purged records with another random delivery.

The test fails on 0.2.0. The outside script failed before and holds now.
