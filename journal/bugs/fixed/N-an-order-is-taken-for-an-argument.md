# N: An aggregate takes the keys of its `ORDER BY` for arguments

- **State:** fixed
- **Test:** `sql::scripts::functions`, `sql::scripts::statistics`

## How it showed
`count(flags ORDER BY body)` gave 10 for 18, at 62a37f9 too: it left out the rows without a body. Under `GROUP BY`, `avg`, `stddev` and `bit_and` with an order gave a 500.
Once the [statistics](N-functions-at-the-edges.md) had an accumulator of our own, `regr_slope(y, x ORDER BY z)` and its like took `z` for `x`.

## Cause
DataFusion hands an accumulator the sort keys after the arguments, unless the function has declared that order means nothing to it. Most have not.

## Fix
The `ORDER BY` is dropped from every aggregate but those whose result depends on it, such as `array_agg`, and those that take `WITHIN GROUP` (`sql::dialect::aggregates`).

## Cost
None.

## Review
A second engineer put 11 statements with ordered aggregates to PostgreSQL too: with `DISTINCT`, `FILTER`, `ROLLUP` and `WITHIN GROUP`, beside `string_agg`, and in a correlated subquery. All agreed.
