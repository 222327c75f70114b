# TQ7: The log at the edge of a piece is doubled if a rule rejected its one neighbour there

- **State:** fixed, from feature level 3 on
- **Test:** `decide::tests::by_rows::a_log_whose_only_neighbour_in_a_piece_was_refused_is_known` in `stratum-dedup`

Found by independent testing. A rule rejected number 21 of 40 logs without a uid. It was lifted, and the block came again in halves. Number 20 was stored twice. Release 0.2 has it too.

**Cause.** Pairs are made of accepted neighbours, so the first try stored (19, 20) and (20, 22). The second half has (20, 21), and halves of pairs are made only for logs that are over a minute apart.

**No fix was built.** The first try must not store the pair (20, 21), or 21 would be lost. It could store its half of it. But the retry cannot know that, so each piece with any unknown pair would have to ask again, about the halves of all those.

**Outcome.** [One rule for retries](../../one-rule-for-retries.md) ended it. The first try now does store the pair (20, 21). That loses nothing, since 21 is left out only against a row. A node of 0.3 would lose it, so the pair waits for level 3.
