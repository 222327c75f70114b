# N: Equal outer rows share one result of a correlated subquery

- **State:** fixed
- **Test:** `sql::scripts::correlated`

## How it showed
`(SELECT random() + a.k FROM ... LIMIT 1)` had one value for each `k`, where PostgreSQL and DuckDB draw one for each row of `a`. A subquery that was given `-0.0` wrote it as `0`.

## Cause
A correlated subquery is worked out once for each distinct value of the outer columns, and the two zeros are not distinct.

## Fix
If the subquery calls a volatile function for rows that depend on the outer query, the outer rows are numbered, and the number is one of those columns. An `EXISTS` that draws only in its `WHERE` needs no numbers: the join draws for each pair of rows. Floats are distinguished by their bytes, as intervals were.

## Cost
Any other correlated subquery with `random()` joins each outer row to all its matches, and its statement is not shuffled. Within a recursion, or if its outer rows depend on a query further out, it is refused by name.

## Review
A second engineer found both among some 30 correlated and `LATERAL` subqueries, of up to 120,000 rows, that were compared with PostgreSQL. NULL keys, counts of no rows, and outer rows
with `random()`, a `LIMIT` or `DISTINCT ON` were right.

A third put 28 more to PostgreSQL: draws under `EXISTS`, `IN`, `NOT IN`, `LATERAL` and `ORDER BY random()`, and zeros and NaN in lists. None was decorrelated wrongly. But a sample that does not depend on
the outer row had the rows numbered too, and so was refused in a recursion. Now only a draw for rows that depend on the outer query counts. An `EXISTS` with `random()` was refused there too, and inside another subquery,
though e3ae1b8 answered both. Now the join draws. Nobody else has tried to break those two changes.
