# N: Variances, correlations and sums of distinct floats differ between runs

- **State:** fixed
- **Found by:** a reviewer of the exact sums of floats, by reading
- **Test:** `sql::scripts::statistics`. Its new statement was seen to count several results for each function on the server of 79a50df0.

## How it showed
The same values in another order gave other last digits for `stddev`, `var_pop`, `corr` and the rest, and for `sum(DISTINCT x)` beside a second distinct aggregate. The order is that in which morsels finish.

## Cause
Each update of a mean rounds. Distinct values were added in the order of a hash table.

## Fix
The state of a statistic is the exact sums of its values and of their products, and nothing is rounded before their subtraction (`sql::dialect::statistics`). Distinct floats get the exact sum that others have (`scan::aggregate::float_sums`).

## Cost
A row takes two to five exact additions, so `stddev` takes about three times as long as on c796b1d, and about eight times in a sliding window (one run each, on a very busy machine). Values beyond about 10¹⁵⁰ are refused as an overflow.

## Review
A second engineer put statistics under groups, `CUBE`, filters and sliding windows to PostgreSQL, and all agreed. But [`stddev` of many groups ran out of time](N-stddev-of-many-groups-is-slow.md).
