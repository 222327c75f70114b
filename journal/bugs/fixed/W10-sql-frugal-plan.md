# W10: The plan for little memory has a wrong FULL JOIN, and some statements do not spill

- **State:** fixed
- **Test:** `sql::spills::the_joins_of_the_frugal_plan_are_right`, `sql::spills::distinct_counts_and_a_long_offset_spill`

## How it showed
A `FULL JOIN` in a statement that spilled ignored a part of `ON`. Two distinct counts, a large `OFFSET` and `NOT EXISTS` on `time` were refused.

## Cause
DataFusion's merge join skips a condition without columns, and cannot compare times with a zone. Its top-k sort and its sets of distinct values cannot spill, and a scan keeps such
sets in the node. No fuzzer ran that plan.

## Fix
`sql::dialect::frugal` gives the condition a column, compares times as integers, sorts in full, and finds distinct values by sorting. A scan that runs out of memory while it counts
distinct values leads to that plan too. Both differential tests now run it.

## Cost
In that plan, each distinct aggregate costs a sort. Distinct aggregates under `ROLLUP` or `CUBE` still have to fit in memory.

## Review
A second engineer tried only one statement by this plan, a left join on a range, which was right.
