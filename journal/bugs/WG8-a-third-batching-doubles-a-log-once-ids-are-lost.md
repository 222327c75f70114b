# WG8: A third batching doubles a log without a time once ids are lost

- **State:** partly fixed, from feature level 4 on
- **Test:** `decide::tests::by_rows::the_ties_of_a_log_that_was_left_out_come_back_from_the_row_beside_it` in `stratum-dedup`; open: `known_issue_a_tie_from_a_try_that_stored_nothing_is_lost_with_the_ids`

Found by independent testing. `x` has neither a uid nor a time, and `a` and `b` have uids. `x b` is stored, and `a x b` adds `a`. Once both copies of the ids are lost, `a x` stores `x` again.

**Cause.** The second try gave `x` a tie to `a`. But the row of `x` was stored already, so no `_name` had that tie.

**Fix.** The first kept row of the request carries such ties, each with the time, service and level of the row that it stands for. That takes 53 characters for each.

**What is left.** A try that stores no row has nowhere to put them: `x b`, then `a`, then `a x b`. Three places were considered, and none was built. A row of its own would show in queries. An empty data file would be dropped by its first merge, unless every merge carried ids along, which makes a third copy of the index. And not to write such ties at all would double `x` in `a x` with sound ids too, which is the common case.
