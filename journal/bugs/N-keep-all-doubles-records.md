# N: `recover --keep-all` keeps some records twice

- **State:** partly fixed
- **Test:** `accidents::salvage::an_input_that_is_kept_beside_part_of_its_merge_loses_only_what_that_has`, `rebuild::tests::a_merge_that_is_incomplete_and_lacks_an_input_doubles_nothing`, `an_input_less_the_rows_of_one_output_is_what_the_other_outputs_have_of_it`, `no_merge_parts_equal_rows`, `a_file_is_cut_in_far_less_memory_than_its_rows_take`; open: `rebuild::tests::known_issue_two_merges_that_shared_only_some_inputs_double_their_rows`

## How it showed
By reading [L03](L03-recover-drops-merged-files.md) and [L07](L07-recover-without-checkpoints-doubles.md), which accept two kinds of double. In both, more than the catalog is lost, and the command exits with 3.

1. An input of a merge is lost, so its outputs are kept. But they do not add up to its inputs: it was cut short, or dropped expired rows, or an output is lost too. So the inputs that remain are kept as well.
2. A node died between an upload and its commit. The try that was committed has been merged again and deleted, and both copies of the checkpoint are lost.

## Cause
Only flushed files have ids, and rows were never compared.

## Fix
For the first kind, the recovery now compares rows (`format/src/data/repeats.rs`). An input that remains is written again without the rows that equal one in a sound output of its merge, and so is the output of a second try.
Equal rows may be different records, but that loses none here. A row's time, service and severity decide which output it goes to, so an output that has one of several equal rows has them all, of every input.
The simulation's check of rebuilds with a lost input applies these cuts too, and fails if one loses an event.

## Cost
Such a recovery downloads the outputs again for each input whose times they share, and holds up to 100 bytes for each row of one input in memory. If that input was indexed, its tenant's indexes and rollups are built again.
A merge must never split equal rows between two outputs.

## Still open
The second kind is [a bug of its own](N-an-upload-outlives-its-retry.md).

Of the first kind, an input of over 16,777,216 rows is kept whole, for the memory that comparing it would take. Nor are rows compared across two merges that are both incomplete, or that shared only some inputs. No fix has been tried for either. The open test has two merges that shared one input, first complete and then both incomplete.

## Review
A second engineer saw the first two tests fail with the comparison taken out, and checked that no merge parts equal rows. In this build, 62a37f9 and e3ae1b8, compaction cuts only by time, service and retention class, and never by size.
Real nodes of all three took 1.6 to 2.5 million rows, in which each line came three times in one request, and made 90 to 113 merges of data each. No data file had a line once or twice.
`no_merge_parts_equal_rows` now holds this, with expiry and retention classes, and fails if merges are cut by size.

One bug was found and fixed. A cut held every decoded row of its file, and only their number was limited, so a merged file of long lines could take tens of gigabytes. It now decodes one row group at a time.
Its test cuts 300 MB of text within 150 MiB, and fails without that.
A third engineer read this change, and found no fault: the rows' places among the repeats run on across row groups, also past one that is left out whole. Its tests were not run again for that.
