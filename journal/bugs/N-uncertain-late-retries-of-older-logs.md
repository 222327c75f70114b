# N: An uncertain late retry of logs whose ids 0.2 has deleted is doubled

- **State:** undecidable
- **Test:** `decide::tests::undecidable::an_uncertain_piece_whose_pairs_release_0_2_deleted_is_stored` in `stratum-dedup`
- **Caused by a fix:** KN3

## How it showed
A second reader found it. Release 0.2 left such a piece out, and counted it in its reply. That rule also left out new logs ([KN3](KN3-late-logs-that-equal-scattered-rows.md)).

## Proof
In one history 0.2 stores the block `a c b`, and in another `a b c`. It deletes their pairs. Both leave the same three rows, but for a hash of the block, which nobody can work out from a piece.
A late `a c` is a retry in the first and new in the second. To leave it out loses logs in the second, so it is kept.

A piece beside a damaged file was stored again too, which the proof does not cover. It now gets a 503 that names the file (`late_retries::damage_that_any_of_its_reads_meets_has_a_retry_refused`).
One among too many rows to read and cache is still stored. No later try would get further, so a 503 would lose the request's new logs.

## Its extent
It takes a log without a uid whose pairs 0.2 deleted before the upgrade. The second test shows that a log which is stored later, with as old a time, is judged by its ids.
A purged log [does not return](TH1-a-cut-retry-of-older-logs-undoes-a-purge.md). The changelog and the manual state the rule, and it ends as those rows expire.

**Outcome.** [The manual](../../docs/deduplication.md#what-cannot-be-decided) gives both histories, and the test asserts the reading that is taken.
