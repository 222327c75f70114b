# OP9: A resend after a recovery brings back purged logs that state no time

- **State:** partly fixed
- **Test:** `accidents::purges::a_recovery_gives_back_the_ids_of_purged_records_without_a_time`; open: `known_issue_without_a_recovery_a_purged_record_without_a_time_returns`

Independent testing purged logs with a uid and no time, lost a file or the ids, recovered, and resent as the manual says. They were all stored again.

**Cause.** A recovery makes ids again from rows, and a purged record has none. Its tombstone is found by time, and such a log has another at each try.

**Fix.** A purge stores, with its tombstones, the timeless ids that a recovery would have made from the rows. The recovery adds them. Release 0.2.0 skips the new field.
To make the id from a tombstone cannot work: its fingerprint is a hash that covers the stamp. To try every stamp for every resent log would take their product in hashes.

**What is left.** Only a recovery gives those ids back, and a leader that finds ids lost does not. Purges of 0.2.0 have no such ids. Nor has a record without a time that came under a key, whose row does not give its id. Its unpurged neighbours are doubled in that case too.

**Cost.** Up to 80 more bytes for each such log, and a small node takes about half as many records in one purge.

The test fails on 0.2.0. The outside script failed before and holds now.
