# SQ10: A window or `unnest` between a subquery's `ORDER BY` and a `LIMIT` drops the sort

- **State:** fixed
- **Found by:** a tester of c796b1d
- **Test:** `sql::scripts::orders`. The tests fail on the server of c796b1d.

## How it showed
`SELECT service, n / sum(n) OVER () FROM busiest LIMIT 2` gave any two services. `ORDER BY x OR NULL` over a sorted subquery was not sorted again.

## Cause
The order was left to the physical plan, which removes a sort unless every operator above it promises to keep the order, and which wrongly believes that some expressions keep one.

## Fix
The keys are carried up as columns, and each `LIMIT`, and the answer, get a sort right below them. `unnest` adds each item's position to the keys. No sort, `GROUP BY` or merge join is told of an earlier sort's order (`sql::dialect::equivalences`).

## Cost
Rows that are already in order may be sorted again. All the rows below a sorted `unnest` are numbered.

## Review
A second engineer found that [a window sorts for its first call alone](N-a-window-sorts-for-its-first-call.md), and that [`unnest` under a limit lost its order](N-an-aggregates-sort-sinks-below-a-limit.md).
