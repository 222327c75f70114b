# TQ2: Purged logs come back in a cut retry if a rule rejects their neighbours

- **State:** fixed
- **Test:** `selection::tests::by_rows::a_purged_log_between_refused_ones_stays_purged`

Found by independent testing. A block had INFO and DEBUG logs in turn, and the INFO ones were purged. Once a rule rejected the others, the block came again in halves, and all 50 purged logs were back. Release 0.2 has it too.

**Cause.** Pairs are made of accepted neighbours, so across a refused log a pair is one that was never stored. That was taken to show that its logs are new, and tombstones were not read. The exception for a refusal applied only where ids were lost.

**Fix.** A log beside a refused record is never shown to be new by its pairs.

**Cost.** Such a log is sought among tombstones if it is older than a purge. A new one that equals a tombstone is rejected, and its sender is told.

The test fails without the fix. The outside script failed before and holds now.
