# N: `recover --keep-all` keeps some records twice

- **State:** no fix exists
- **Test:** `accidents::salvage::uploads::an_input_that_is_kept_beside_part_of_its_merge_loses_only_what_that_has`, `rebuild::tests::a_merge_that_is_incomplete_and_lacks_an_input_doubles_nothing`, `an_input_less_the_rows_of_one_output_is_what_the_other_outputs_have_of_it`, `no_merge_parts_equal_rows`, `a_file_is_cut_in_far_less_memory_than_its_rows_take`, `two_merges_that_shared_an_input_that_is_still_there_double_nothing`, `a_merge_is_passed_over_if_complete_ones_have_all_its_lost_inputs`, `a_merge_gives_way_to_one_that_took_all_its_lost_inputs`, `a_merge_that_was_merged_again_doubles_nothing`, `a_damaged_output_that_was_merged_again_replaces_its_inputs`, `two_tries_that_divided_their_rows_differently_do_not_make_a_complete_merge`, `two_cuts_of_a_file_that_have_the_same_row_do_not_cancel_two_of_a_third`, `rebuild::random_tests`; the side that we take: `rebuild::tests::two_merges_that_shared_only_some_lost_inputs_are_both_kept_whole`, `a_damaged_file_that_an_incomplete_merge_took_loses_no_row`

## How it showed
By reading [L03](fixed/L03-recover-drops-merged-files.md) and [L07](fixed/L07-recover-without-checkpoints-doubles.md), which accept two kinds of double. In both, more than the catalog is lost, and the command exits with 3.

1. An input of a merge is lost, so its outputs are kept. But they do not add up to its inputs: it was cut short, or dropped expired rows, or an output is lost too. So the inputs that remain are kept as well.
2. A node died between an upload and its commit. The try that was committed has been merged again and deleted, and both copies of the checkpoint are lost.

## Cause
Only flushed files have ids, and rows were never compared.

## Fix
For the first kind, the recovery now compares rows (`format/src/data/repeats.rs`). An input that remains is written again without the rows that equal one in a sound output of its merge, and so is the output of a second try.
Equal rows may be different records, but that loses none here. A row's time, service and severity decide which output it goes to, so an output that has one of several equal rows has them all, of every input.
The simulation's check of rebuilds with a lost input applies these cuts too, and fails if one loses an event.

Two merges may also share only some inputs, since one of them was never committed (`rebuild/merges.rs`).

- **The shared input is sound.** Both merges' sound inputs stay whole, and their rows are taken out of the outputs, which keep only the rows of lost inputs. That loses none: an output that has a row equal to one of the input's has the input's own too, and only as many go as the input has.
  Nothing is replaced, so this holds however often the outputs were merged again. A merge whose input came of such a merge, or of an incomplete one, is treated in the same way.
- **It is lost.** A merge is passed over if each input that it lacks is an input of a complete merge that is kept. That loses none either: the complete merge has every row of those inputs, and the other inputs are kept as for any merge that is passed over.
- **It is lost, and one other merge took all the inputs that this one lacks.** This one's outputs lose the rows of its sound inputs, and those of the other's outputs. Where the other has a row, it has all such rows of the lost inputs. Where it has not, nothing more is cut.

A damaged output that a complete merge has taken in no longer makes its own merge incomplete, so its inputs are not kept beside that.

`rebuild::random_tests` makes random merges of files in which different records have equal rows, loses or damages any of them, and counts that no record of a sound file is lost. None was in 600,000 such buckets, nor in 600,000 of `rebuild::chain_tests`.
The three tests from `a_merge_gives_way_to_one_that_took_all_its_lost_inputs` on were seen to fail with the rules of 3207f60, as was the last case of `a_merge_is_passed_over_if_complete_ones_have_all_its_lost_inputs`, which used to expect the double.

A file of any size is now compared. One of over 8,388,608 rows takes several passes, each for a share of the rows' hashes. The shares are tested on a small file. No file of that size was tried.

## Cost
Such a recovery downloads the outputs again for each input whose times they share, and holds up to 100 bytes for each of 8,388,608 rows in memory. For a larger input it does that once for each so many rows. If that input was indexed, its tenant's indexes and rollups are built again.
Where merges shared an input, it writes their outputs again, which are larger than the inputs.
A merge must never split equal rows between two outputs.

## Still open
The second kind is [a bug of its own](N-an-upload-outlives-its-retry.md).

**No fix exists** for two merges that shared an input that is lost, if each also lacks an input of its own. Unless one has [a marker](N-an-upload-outlives-its-retry.md), the shared rows are there twice.
The bucket cannot tell which rows those are. Let one merge have the rows `abc` and the other `bcd`, and let all inputs be gone.

1. The inputs were `ab`, `c` and `bd`. There are two records `b`, and one `c`.
2. They were `ac`, `b` and `cd`. There are two records `c`, and one `b`.

The files are the same, even in the sizes of their inputs, and to drop either row loses a record in one of the two. Only a file that said of each row which input it came from could tell.

**The attempt to cure all the rest fell short.** For each row, the most records that the files allow is the solution of an integer program, whose unknowns are the counts in the lost and damaged files. A recovery has only the rules above, each of which subtracts whole files.
To see what they leave, that program was solved by exhaustive search for the first 20,000 buckets of `rebuild::random_tests`, in which three files in ten are lost:

| plans | 3207f60 | now |
|---|--:|--:|
| with a double | 3,994 | 3,286 |
| with more of some row than any history that fits the files has records | 1,566 | 407 |
| of those, without a damaged file | 556 | 14 |

Of those 407, the ones that were read have three merges that share lost inputs, or a damaged merged file that was taken by a merge that is incomplete or shares an input. The second open test has such a case.
The search is exponential in the lost files, and would have to run for each row, so it is no part of the recovery.

One loss remains conceivable, and was not seen. Two tries of one merge divide their rows differently, name their outputs at the same version, and each lack some; those that are left have by chance exactly the inputs' number of rows; and an input is lost.
They then pass for one complete merge, which replaces the sound inputs. Those stay in the bucket for the grace.

## Review
A second engineer saw the first two tests fail with the comparison taken out, and checked that no merge parts equal rows. In this build, 62a37f9 and e3ae1b8, compaction cuts only by time, service and retention class, and never by size.
Real nodes of all three took 1.6 to 2.5 million rows, in which each line came three times in one request, and made 90 to 113 merges of data each. No data file had a line once or twice.
`no_merge_parts_equal_rows` now holds this, with expiry and retention classes, and fails if merges are cut by size.

One bug was found and fixed. A cut held every decoded row of its file, and only their number was limited, so a merged file of long lines could take tens of gigabytes. It now decodes one row group at a time.
Its test cuts 300 MB of text within 150 MiB, and fails without that.
A third engineer read this change, and found no fault: the rows' places among the repeats run on across row groups, also past one that is left out whole. Its tests were not run again for that.

A fourth engineer checked the two rules for merges that shared an input, and the two histories above, and found no fault. `rebuild::chain_tests` runs those rules with checkpoints, markers and the cut files of earlier recoveries, and they lost no record in 60,000 chains.

The rules that leave sound inputs whole, let one merge give way to another, and count a damaged output as taken in, came later. With them, real nodes lost and doubled nothing in the chains of recoveries of the check from outside (seeds 77301 to 77303). No second engineer has read them yet.

A fifth engineer checked the two tests that changed with those rules, and found them as strict. `rows_kept` now lets each row of another file cancel one equal row, as the recovery does, where it let it cancel all. `abcd` is exactly the bucket's records, and `abbcd` had expected a double.

That engineer also widened the random tests for one run: recoveries that are killed after some of their cuts, damaged files in chains, up to 10 merges, and tries that divide their rows differently. No loss came of the new rules. Two came of older ones:
- Outputs of two such tries had by chance as many rows as the inputs, and replaced a sound input. Outputs that were named at different versions, and overlap in time and services, now never make a complete merge. Their rows are compared instead.
- Three recoveries had cut one file, which was then lost. Two of the cuts had the same one of two equal rows, and cancelled both of the third. Each output of a merge of one input now gives way only to the one before it, so the most that any has are kept, and some perhaps twice.

Both tests were seen to fail without their fix. With the fixes, 500,000 buckets and 210,000 chains of the wider kinds lost no record.

A sixth read those two changes, and ran nothing for them. A merge that is wrongly taken for two tries only has its rows compared, which is exact since no merge parts equal rows. To give way to fewer files can only keep more rows.

## How it ended
The proof for shared inputs holds. The damaged file's case is not impossible, only exponential, and is left: `--keep-all` promises to lose no record of a sound file, and no more, now that [backups](../backup.md) do not need it.
