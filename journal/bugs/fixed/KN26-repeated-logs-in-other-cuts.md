# KN26: A block that repeats a log gets extra copies when it is retried in other cuts

- **State:** fixed
- **Test:** `decide::tests::by_rows::a_pair_that_is_stored_less_often_than_its_block_has_it_is_not_doubled` in `stratum-dedup`

[The ledger's](../../ledger.md) own measurement showed it, in 8 to 65 blocks of 200.

[The fix of ID7](ID7-a-cut-retry-doubles-a-repeated-line.md) ends it where a block is stored whole and retried in pieces that have an identity: the property test allows no double there. It also mends a log that lay at the ends of two stored pieces.

A block may also come in pieces, repeat a whole pair, and be cut within one of those. The store then knows one occurrence, and cannot tell which. That no longer matters if rows show that every copy of both logs has come in a piece. This test failed as a known issue before.

**What is left.** If fewer copies are stored, the pair is still not trusted. So after `a b`, the block `a b a b` is stored whole.

**Tried and undone.** The ledger bounds what is left out, so I let every known pair count. Of 93,600 ways to send a block of up to seven logs of four kinds in pieces and then whole, 11,952 then ended with a double, in place of 26,940. None lacked a log.
But `a_recovery_keeps_as_many_equal_lines_as_either_block_has` failed. A recovery goes by which row lies at which place under a pair, and a commit that guesses the place misleads it.

**Outcome.** [One rule for retries](../../one-rule-for-retries.md) ended it. A pair is only evidence, so it no longer matters which occurrence is stored. Rows give the count. The recovery's test passes, once a row that its commit left out has spent its copy there too.
