# N: A new log that equals a purged row is left out

- **State:** undecidable
- **Test:** `decide::tests::undecidable::a_new_log_that_equals_a_purged_one_is_rejected` in `stratum-dedup`

Found by seed 12 of `simulation::seeds::no_recovery_undoes_a_purge`, while [lasting pairs](../lasting-pairs.md) were built: `acknowledged event 557, not stored`. Ids had been lost, and the reply counted the log as left out.

**Proof.** A block `a b` is stored, and `a` is purged. In one history a Collector sends that block again in pieces. In another, a second thread logs the same line at the same time. Both send the block `a`, in the same bytes, to the same store.
It must be left out in the first and stored in the second.

**The side that is taken.** The purge holds, [whether or not ids are lost](TH1-a-cut-retry-of-older-logs-undoes-a-purge.md). The log has the very time and content that someone asked to erase, and it is not acknowledged: the reply counts it.
It is stored if it has a uid, another key, or new neighbours in a block with an identity.

**The oracle was not widened.** It accepts a counted loss only if a data file still has the row (`has_line_like`). Its list of purges also has those that were never committed, so to look there would excuse too much.
Seed 12 passes since other changes moved its story. Another seed may show the case again.

**Outcome.** [The manual](../../docs/deduplication.md#what-cannot-be-decided) gives both histories, and the test asserts the reading that is taken. Under [the new rule](../one-rule-for-retries.md), new neighbours no longer let such a log in.
