# E06: A cut block of logs is doubled whole if its times are coarse or equal

- **State:** fixed
- **Test:** `a_piece_with_coarse_or_equal_times_is_known_if_it_has_an_identity_by_itself`, `a_stored_record_cancels_only_one_of_those_that_equal_it`

## How it showed
100 logs with times in milliseconds, sent whole and then as 60 and 40, made 200 rows.

## Cause
Only neighbours with different, fine times had an id as a pair, since one pair decided by itself.

## Fix
Every pair of neighbours in a block with an identity has an id. Stored pairs are joined into runs, and a run is left out if it has an identity by itself. A recovery applies the same rule to the files that it compares.
[A piece that is too small for that](../N-small-cut-piece-is-doubled.md) is still kept.

## Cost
Logs with coarse times now have an id each, as others had. A flushed file's lineage holds the times of its rows.

## Review
A second engineer sent 1,250 requests of blocks that were cut and regrouped at random to three nodes: spans with one id, and logs with fine, coarse or no times and with reused uids. Clients hung up, the leader was killed,
`ids/` was deleted, and the catalog was recovered with and without `ids/`. None of 18,864 records was lost or doubled.
