# N: One stored line can cancel two equal lines of a block

- **State:** proved: no fix is possible for what is left, and [the manual](../../docs/deduplication.md#what-cannot-be-decided) states it
- **Test:** `a_piece_cancels_no_more_records_than_it_has_if_a_pair_occurs_twice_in_its_block`, `a_row_of_a_piece_is_not_repeated_by_two_equal_rows_of_its_block`,
  `no_stored_line_cancels_two`, `a_match_in_a_piece_that_repeats_its_own_logs_is_never_silent`, `a_recovery_keeps_all_the_equal_lines_of_a_block_beside_its_piece`; the limit: `a_piece_that_equals_part_of_another_is_taken_for_its_retry`

## How it showed
In a random test of `dedup`, with no node. A piece `a b c` is stored, and then its block `a b a b c` comes, whose `a`s are equal in every field, as are its `b`s. Only one `a` was added, so a `b` was lost.
The reply counted it as rejected there. It would not under a key, or if the mistaken run joined one with certain times.

## Cause
A pair of neighbours that occurs again in a block gets another id each time, counted from the block's start. The piece's `a b` is the block's second, but has the id of its first.
So the stored `b` cancelled the first `b` through `a b`, and the second through `b c`.

## Fix
A pair that occurs in several places of a block counts only if its last occurrence is known, since then one stored block had them all. Pairs within one run of equal lines count as before.
A file's lineage lists those pairs, so a recovery applies the same rule (`cut_pieces`). The first two tests failed with the rule switched off.

The random test played 100,000 histories of blocks of 3 to 7 logs, drawn from a few lines and five times so that many were equal. Tries were cut, shuffled, keyed and partly refused.
No line ever vanished altogether. The histories that kept too few copies of a line were:

| | before | after |
|---|---|---|
| by commits, with cut tries | 14 | 1 |
| by commits, with cut and shuffled tries | 7 | 4 |
| by a recovery that ranks the files at random, with cut tries | 26 | 10 |
| the same, with shuffled tries, cut or not | 37 | 33 |

What was left is cured by counting (`spare_surplus`). A line counts as stored only as often as it begins a known pair, or ends one, or once more than it follows itself. Its other copies are kept, by commits and recoveries alike. That count was still too high, and [a ledger](../ledger.md) has replaced it.
The third test tries 130,000 pairs of blocks, and failed with that switched off. The fourth failed on c796b1d. A first attempt kept every later copy of a line, and the simulation showed that to double plain cut retries.

Pieces of one block can look alike only if its sender repeats logs to the nanosecond. If a piece shows that, by holding a log twice, its times prove nothing: what it shares with a stored piece is counted as rejected (`may_match_by_chance`).

## Cost
If a block comes after its pieces, and a pair occurs on both sides of a cut, a few more of its lines may be stored twice. A flushed file's lineage gains a field, which earlier releases skip.
A cut piece that begins and ends with the same line has that line stored once too often. An ingester sorts the pairs that repeat within a block. The time was not measured.
A cut retry that holds a log twice is counted in `partial_success`.

## Still open
Pieces of one block may look alike. With `a b` stored, the next piece `a b c` is taken for its retry, as [the rule](../../docs/guarantees.md) says of any equal records with an identity. The reply counts the two as rejected,
unless their times are certain and the second piece holds no log twice. A retry of the first piece, alone or with a log joined to it, has the same bytes.
That must be stored once and get a plain 200, so no rule can keep these logs or count them. Give each log a `log.record.uid`.

## Review of the first fix
A second engineer sent 900 blocks of 4 to 40 logs, with fine times and many equal lines, to real nodes of this build and of 3207f60. There were 150 of each kind, and a cut block had three pieces.

| tries | 3207f60: too few; too many | now |
|---|--:|--:|
| whole, then whole again or with a further line | 0; 0 | 0; 0 |
| whole, then cut | 0; 87 | 0; 87 |
| cut, then whole | 9; 135 | 2; 186 |
| the middle piece, then whole | 8; 36 | 0; 54 |
| cut, then cut alike | 18; 41 | 16; 41 |

No block has fewer logs missing on 3207f60. In each that still lacks some, two pieces have an equal pair or are equal. The catalog was then deleted, and `stratum recover` changed none of these numbers.

## How it ended
The proof was checked again and holds. Its test now asserts the side that is taken. `stratum_ingest_duplicates_by_time_total` counts every such match. To count them all as rejected would store nothing more, and would report each true retry as a loss.
