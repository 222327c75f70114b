# N: `stddev` of millions of groups runs out of time

- **State:** fixed
- **Found by:** a tester of the fix of [the statistics](N-statistics-differ-between-runs.md)
- **Test:** `dialect::statistics::tests::one_accumulator_serves_all_groups`. Its first assertion cannot hold without the fix.

## How it showed
`stddev` of four million rows in two million groups got a 504 after 30 s. c796b1d took 1.4 to 2.5 s, on the same busy machine.

## Cause
That fix replaced DataFusion's `stddev` and `var` by ours, which had an accumulator of its own for each group, with five sums.

## Fix
One accumulator holds the sums of all groups, and only two for a statistic of one argument (`sql::dialect::statistics`). The statement took 3.7 s.

## Cost
None.
