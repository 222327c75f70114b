# TU7: Under a rule, fresh writes that share old lines without a time take turns

- **State:** fixed
- **Test:** `new_logs_with_the_lines_of_a_dropped_block_are_no_suspects` in `stratum-dedup`, which failed as a known issue before
- **Caused by a fix:** TI3

Found by independent testing, with six ingesters and 24 clients under `level:debug=40s`. Each request had a log with a new uid, and the same four DEBUG lines without a time. Once their first copy was dropped, 12 s brought 220 acks with a p99 of 2.4 s, against 616 and 0.8 s. Nothing was lost or refused.

**Cause.** Since [TI3](TI3-a-resend-moves-a-shared-receipt.md)'s fix a pair keeps its first stamp. So each later block with those lines passes for a resend, and revises the pairs' receipts. Only one flush can commit each revision, and the others upload again. Each revision renews the id too.

**Fix.** That of [TU2](TU2-a-piece-takes-an-older-blocks-stamps.md). Pairs of two such lines make no suspect by themselves, so a fresh block asks once and revises nothing.
