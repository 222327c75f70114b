# TU2: Under a rule, a cut retry doubles logs without a time if an older block had the same lines

- **State:** fixed
- **Test:** `a_piece_is_not_judged_by_an_older_block_with_the_same_lines` in `stratum-dedup`, which failed as a known issue before
- **Caused by a fix:** ID2

Found by independent testing, under `level:debug=60s`. Two blocks, 50 s apart, had uids of their own around the same six DEBUG lines without a time. Once the first block's were dropped, a cut retry of the second doubled four of its six.

**Cause.** A pair of such lines has one id for both blocks, with the stamp of the first. In a piece the inner lines have no other receipt, so they pass for dropped. The second block took no marks, since that stamp was above the floor when it came.

**Fix.** Such lines are a retry only beside some other record, which gives their run an identity. So the pair with that record now has the stamp of the whole run, and says how many logs that is. The pairs between the lines count only beyond those. That also ends [TU7](TU7-fresh-writes-with-old-lines-take-turns.md).

**Tried first.** The inner pairs were ignored altogether. The model then lost logs: an inner pair can outlast its row, and lengthen a run that was stored later. It also lost one where an earlier request of the same batch gave the run its identity. Such logs are now stored.

The pairs that release 0.2 stored do not tell their reach, so their runs go by the pairs between the lines.

This fix caused [UC1](UC1-a-racing-retry-beside-a-later-block.md), [UC2](UC2-a-piece-outlasts-its-rows.md) and part of [UC3](UC3-pieces-from-both-ends-of-a-dropped-block.md).
