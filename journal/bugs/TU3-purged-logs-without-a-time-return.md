# TU3: Under a rule, purged logs with neither a uid nor a time return if 0.2 stored them, or in another order

- **State:** partly fixed
- **Test:** `purged_logs_that_release_0_2_stamped_stay_purged_under_a_rule` in `stratum-dedup`; open: `known_issue_purged_logs_that_release_0_2_stamped_beside_one_with_a_time_return`
- **Caused by a fix:** ID2

Found by independent testing. Release 0.2 stored a block of DEBUG logs without times, and ten were purged after the upgrade. Once a rule had passed them, the unchanged request brought all ten back. Of a block that this release had stored, a retry in another order brought back one.

**Cause.** A tombstone is sought at one exact time, and a miss stores the log. A receipt of 0.2 has no stamp, so its newest time was taken for that of every log. For a retry in another order, the retry's own offsets are added to the stamp.

**Fix.** If every row under such a receipt is stamped on arrival, its oldest time is the first stamp, and each log has its own offset from that.

**What is left.** A block of 0.2 in which some log states a time, and a retry in another order. Both need a search of all the tombstones between a receipt's times, which was not built. Only the outside script shows the other order.
An outside fuzzer also still brings back a few purged logs of keyed requests without any time, which a new ingester had stored while 0.2 led. In the two cases that were read, three first tries had raced. The cause was not found.

That script's case of 0.2 failed before and holds now. The new test was not run against the old code.
