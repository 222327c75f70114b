# UC3: Two pieces from opposite ends of a dropped block both store the logs that they share

- **State:** fixed
- **Test:** `decide::tests::dropped::pieces_from_both_ends_of_a_dropped_block_double_none_of_its_logs` in `stratum-dedup`
- **Caused by a fix:** [TU2](TU2-a-piece-takes-an-older-blocks-stamps.md), where release 0.2 stored the block. Other blocks were doubled before it too

Found by independent testing. In the block `A012B` the letters had uids, and nothing had a time. A rule dropped the digits. They were resent as `A012` and then as `012B`, and each was stored twice. Of 1,176 histories of pieces of a block of release 0.2, 256 double, against 160 before that fix. For this release's own blocks it is 256 either way.

Such a piece can also bring back a log that the other had stored again, and that was purged since. That happens in 94 of 810 histories, against 244 before. No test here shows it.

**Cause,** read from the code. A piece writes marks only along the chain from the neighbour that it has. The other piece asks for the other side's, finds none, and goes by its pair with `B`, which has the first stamp. Before, a resend dated the pairs that release 0.2 had stored between the digits, and the newest stamp counted.

**Tried.** A resend dated such pairs again, first all of them and then only those between digits. The test still failed, since the pair with `B` outranks them. Letting the newest stamp count here was not built: any block with the same lines can date those pairs, which is the loss that [UC2](UC2-a-piece-outlasts-its-rows.md) shows.

**Outcome.** [One rule for retries](../../one-rule-for-retries.md) ended it. A dropped log that has a tie is never stored again. Its resend is rejected, and the reply counts it.
