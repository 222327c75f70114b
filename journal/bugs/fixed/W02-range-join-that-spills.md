# W02: A join without an equality miscounts once it spills

- **State:** fixed
- **Test:** `sql::spills::a_join_without_an_equality_counts_each_row_once_when_it_spills`

## How it showed
A `LEFT JOIN` of a million logs on a range of times counted 2,100,000 rows for 1,050,000. On two nodes an inner join counted 180,016 for 450,000.

## Cause
Out of memory, DataFusion's nested-loop join runs its first input again. A sliced scan then yields only what is left of it. Each partition of the second input also reports the
unmatched rows of the first for itself.

## Fix
In the plan for speed, a second run of that input fails for want of memory, and the statement gets the frugal plan. There the input is recorded and replayed, the second input has one
partition, and a right join is turned into a left one (`sql::dialect::nested_loops`). Blocks are a quarter of the pool, since the join copies each.
A second run of a sliced scan is an error.

## Cost
Such a join starts again when it does not fit, and then runs on one core of one node. A `FULL JOIN` without an equality is split into a left join and an anti join, and so reads its inputs twice.

## Review
A second engineer read the fix, and ran a left join on a range of times by both plans. They agreed. Its 300 rows did not spill.
