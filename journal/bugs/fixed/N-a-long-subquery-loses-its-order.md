# N: A sorted subquery of more than one batch loses its order

- **State:** fixed
- **Test:** `sql::spills::a_long_subquery_keeps_its_order_under_a_filter`

## How it showed
`SELECT * FROM (SELECT ... ORDER BY time LIMIT 20) AS t WHERE ...` came back in another order, in the random queries that run with batches of four rows. With ordinary batches it takes thousands of rows,
and a plan of several partitions. A `LIMIT` above such a filter could pick other rows.

## Cause
DataFusion deals the sorted batches out to its partitions, to filter them in parallel. It restores the order only where an operator above asks for it.

## Fix
A sorted stream is not dealt out (`keep_order` in `sql::dialect::rules`).

## Cost
Filters and projections right above a sort, or above a window without partitions, run on one core.

## Review
A second engineer filtered sorted subqueries of 100,000 rows on three nodes that shuffle. The order was still lost where a window such as `row_number() OVER ()` stood between the sort and the filter.
That is fixed, and the test has the case. A third saw that case lose its order at 62a37f9.
