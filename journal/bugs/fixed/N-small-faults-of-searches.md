# N: Five small faults of searches and of `stratum search`

- **State:** fixed
- **Found by:** a tester of 79a50df0, on real processes
- **Test:** `search_readings::a_limit_keeps_the_first_of_tied_groups`, `a_sum_whose_integers_overflow_is_a_float`, `a_pasted_line_may_be_in_the_baseline_alone`, `cli::answers::fields_are_printed_of_any_number_of_rows_and_of_a_tail`. The tester's script fails on 79a50df0.

## How it showed
1. `sort -count | limit 1` kept another of two tied groups than its SQL.
2. A sum was a 400 if a group that the limit dropped overflowed, or if fractions cancelled integers that did.
3. A comparison refused a pasted line that only its baseline had.
4. `search '| fields body'` printed at most 10,000 rows.
5. With `--follow` it printed them in the form of whole rows.

## Cause
1. The scan broke ties by other keys than the node.
2. Whether the integers fit was judged by the floats that were shown.
3. Only the selection was asked for the line.
4. A table is one request.
5. The tail had only one form.

## Fix
1. Both use one order. Ties of a sort by counts go by no measure but a count, since a scan sorts others differently.
2. If the scan of the integers overflows, each sum is tried alone, and those that fail stay floats.
3. The baseline is asked too.
4. A longer table is read in pages. The warning of a cut table now names `--limit`, and its test expects that in place of "leave out `fields`".
5. It prints tab-separated lines.

## Review
A second engineer tried 400 limits among ties, and pages of 25,000 rows, which held.
