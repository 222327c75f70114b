# TU9: A cut retry doubles logs without a time, and undoes their purge, if a rule rejects their neighbours

- **State:** fixed
- **Test:** `decide::tests::dropped::a_piece_without_times_is_known_though_a_rule_rejects_its_neighbours` in `stratum-dedup`

Found by independent testing. Release 0.2 has it too. A block had three INFO logs with neither a uid nor a time, between old DEBUG logs with uids, and one of the three was purged.
Under `level:debug=1h` it came again without its first and last log. The DEBUG ones were rejected, two logs were doubled, and the purged one was back.

**Cause, by the code.** Pairs are made of accepted records, so the run that is left has no identity. It is a wider case of [TQ7](TQ7-a-log-beside-a-refused-one-is-doubled.md).
[TQ2](TQ2-purged-logs-return-between-refused-ones.md)'s search of tombstones needs a time, so it passes over these logs.

**Not tried.** The pairs with a refused neighbour would have to be asked about too, without being stored.

**Outcome.** [One rule for retries](../../one-rule-for-retries.md) ended it. Such a log is tied to its neighbours as they were sent, whether or not they are accepted.
