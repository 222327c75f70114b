# TU3: Under a rule, purged logs with neither a uid nor a time return if 0.2 stored them, or in another order

- **State:** fixed
- **Test:** `decide::tests::dropped::a_log_that_only_a_shared_receipt_knows_is_never_stored_again` in `stratum-dedup`, and `purged_logs_without_a_time_stay_purged_in_any_order` in `stratum-ingest`
- **Caused by a fix:** ID2

Found by independent testing. Release 0.2 stored a block of DEBUG logs without times, and ten were purged after the upgrade. Once a rule had passed them, the unchanged request brought all ten back. Of a block that this release had stored, a retry in another order brought back one.

**Cause.** A tombstone is sought at one exact time, and a miss stores the log. A receipt of 0.2 has no stamp, so its newest time was taken for that of every log. For a retry in another order, the retry's own offsets are added to the stamp.

A third cause brought purged logs back in an outside fuzzer, and took longest to find. Tombstones were sought only before the time of the last purge, which a leader of 0.2 does not tell. So "unknown" was read as "no purge".

**Fix.** A resend that is about to store a log again always seeks its tombstone. Either end of a receipt of 0.2 is a stamp, unless a log states that time. And a log that still has no tombstone is compared with all those within 1.1 ms, which is as far as another order can move it.

**Cost.** Such a resend makes up to three more calls to the leader. A tombstone's hash covers its time, so each log is hashed for each tombstone nearby that no other has matched. An equal log of the same resource that was purged within 1.1 ms also counts as its tombstone.

**What is left.** A block of 0.2 that has stated times both before and after its arrival. To try every tombstone between those was turned down: an equal line of another request would cancel the log, which is a loss.
And a request is given 4 million hashes, so some return from a shuffled block of 8,000 logs of which over 500 are purged. A refusal would lose its other logs, since no later try gets further.

The outside script failed before and holds now, as does the fuzzer under a leader of 0.2. Where a recovery follows what 0.2 stored, the fuzzer still brings a few back ([TI1](TI1-a-retry-with-another-level.md)). The test beside a log with a time failed as a known issue; that of the order was not run against the old code.

**Outcome.** [One rule for retries](../../one-rule-for-retries.md) ended the rest. No stamp is guessed. An older receipt never lets a log be stored again, and a new one has the exact time.
