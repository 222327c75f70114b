# UC4: A purged log that a block repeats returns after two drops and three cut retries

- **State:** fixed
- **Test:** `removal::rules::a_purged_log_that_its_block_repeats_stays_purged_after_two_drops`
- **Caused by a fix:** one of those that came with [TU2](TU2-a-piece-takes-an-older-blocks-stamps.md) and [TU3](TU3-purged-logs-without-a-time-return.md), for this history. Similar ones undid the purge before too

Found by independent testing, on one node. In the block `121CB012A` the letters had uids, nothing had a time, and `1` and `2` were DEBUG. A rule dropped those. `B012A` was resent, and then the whole block. `1` was purged, and the rule dropped DEBUG again. After the pieces `121CB0`, `21CB01` and `121CB01`, one `1` was back. Of 384 variants, 16 undo the purge only since those fixes, and 124 did before them too.

**Cause.** Not traced. Two requests had stored the copies of `1` again, at stamps far apart. A piece may give the last copy the stamp of the others, so that its tombstone is not found. The model keeps the purge in this history, even if each tombstone spares only one log, so the search for tombstones in `stratum-ingest` is a suspect too.

No fix was tried. Undoing all those fixes would bring back the losses of [TU4](TU4-an-older-leader-strips-the-stamps.md) and [TU6](TU6-a-lost-race-describes-the-row.md).

**Outcome.** [One rule for retries](../../one-rule-for-retries.md) ended it, without the cause being traced. A dropped log that has a tie is never stored again, so the resends of this history are rejected and counted. The test therefore also purges a copy in a new block.
