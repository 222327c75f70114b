# KN104: A purged log returns in a cut retry under its own key

- **State:** fixed for rows of level 3. For older rows it cannot be decided
- **Test:** `a_purged_log_stays_purged_under_its_key_though_its_block_had_no_identity`, `nor_does_one_in_a_piece_without_an_identity_under_its_key`, and the model's fourth invariant

Send a block of under 16 logs with times in milliseconds under an `Idempotency-Key`, purge one, and retry under that key in other cuts or in another order. The log was stored again, with a plain 200. Release 0.3 does the same.

## Cause
Its row was delivered by the request and not by its block, so its tombstone matched neither hash of the retry, and nothing is sought by content under a key.

## Fix
Such a row keeps the hash of its key in `_link`, and [its tombstone is made under that key](../../what-a-row-remembers.md#the-key-of-a-small-block). All three tests failed first.

An older row does not show its key, so a piece of its retry looks like a new log under another key, which must be stored. The piece's logs that were not purged are stored again at any level, since a key may be reused. [The manual](../../../docs/deduplication.md#what-cannot-be-decided) has both pairs of histories.
