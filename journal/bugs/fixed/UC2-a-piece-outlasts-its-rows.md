# UC2: A piece that was retried before its block was dropped and resent doubles logs without a time

- **State:** fixed
- **Test:** `decide::tests::dropped::a_piece_that_outlasts_its_rows_knows_their_resend` in `stratum-dedup`
- **Caused by a fix:** [TU2](TU2-a-piece-takes-an-older-blocks-stamps.md)

Found by independent testing. In the block `01A2B` the letters had uids, and nothing had a time. The piece `01A` was retried 14 s after it. The store's retention then passed the block, but not that retry. A resend stored the block again, and another retry of the piece doubled `0`. Of 810 such histories, 4 double only since that fix, and 60 did before it too.

**Cause,** read from the code. The piece's own receipt outlasts its rows, and has their first stamp. The resend meets no id, so it writes no marks. Only the pair `01` has the new stamp of `0`, and pairs of two such logs no longer date a block whose receipt is stored.

**Tried.**

- That part was undone, so that the newest of these stamps counts. It ends the double, and loses logs. If the unrelated block `01B` comes in place of the resend, the retry of `01A` is acknowledged and stores only `A`. It also brought [UC1](UC1-a-racing-retry-beside-a-later-block.md) back.
- The pair with `A` was allowed to date its whole run there, as it does in a new piece. The test still failed.

So the double stays.

**Outcome.** [One rule for retries](../../one-rule-for-retries.md) ended it. No shared receipt dates a stamped log. Its own ids hold its row's time and expire with it, so the piece goes by the ties that the resend wrote.
