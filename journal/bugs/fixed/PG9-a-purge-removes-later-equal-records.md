# PG9: A running purge removes equal records that were stored after it

- **State:** fixed
- **Test:** `removal::purges::it_removes_what_its_dry_run_found_and_no_equal_record_that_came_later`

Independent testing resent mistakenly purged logs under a new key. They were acknowledged, merged with the older file, and purged too.

**Cause.** A tombstone matched every row of its time and content. Only a file that was wholly newer than the search was spared.

**Fix.** It must match the row's identity too, which covers its key or delivery. Tombstones always had that, for retries, so those of 0.2.0 work as they are. Compaction and recovery share the test.
A changed fingerprint would now make a purge miss rows in silence, so `the_identity_of_a_stored_row_never_changes` freezes it.

**Cost.** One more hash for each row that equals a purged one.

The test fails on 0.2.0. The outside script failed before and holds now.
