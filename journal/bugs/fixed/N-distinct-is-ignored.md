# N: Some aggregates ignore `DISTINCT`

- **State:** fixed
- **Test:** `sql::scripts::functions`

## How it showed
`corr`, `covar_pop` and the `regr_` functions counted copies in spite of `DISTINCT`, and so did `bit_xor` under `GROUP BY`.

## Cause
Each of DataFusion's aggregates must see to `DISTINCT` itself, and nothing checks that it does.

## Fix
Any aggregate that is not on a list of those known to be right is given only the first copy of each value (`sql::dialect::distinct_values`). That also answers `stddev(DISTINCT ...)` and
`approx_percentile_cont(DISTINCT ...)` beside other aggregates.

## Cost
A sort for each. In a window or under `ROLLUP` they are refused by name.
