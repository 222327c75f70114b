# KN26: A block that repeats a log gets extra copies when it is retried in other cuts

- **State:** partly fixed
- **Test:** `selection::tests::by_rows::every_new_log_is_stored_and_no_retry_is`; open: `known_issue_a_block_that_came_in_pieces_doubles_no_pair_that_it_repeats`

[The ledger's](../ledger.md) own measurement showed it, in 8 to 65 blocks of 200.

[The fix of ID7](ID7-a-cut-retry-doubles-a-repeated-line.md) ends it where a block is stored whole and retried in pieces that have an identity: the property test allows no double there. It also mends a log that lay at the ends of two stored pieces.

It remains where a block came in pieces, repeats a whole pair, and was cut within one of those. The store then knows one occurrence, and cannot tell which. The table was not measured again.
