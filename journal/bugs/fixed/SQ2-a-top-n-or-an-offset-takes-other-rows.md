# SQ2: A top-N goes by another column, and a subquery's `OFFSET` skips other rows

- **State:** fixed
- **Found by:** a tester of c796b1d
- **Test:** `sql::scripts::orders`. The tests fail on the server of c796b1d.

## How it showed
The highest `CAST(build AS INT) AS build` of the distinct builds 1 to 120 was 99. "All services but the two busiest" had the busiest among it.

## Cause
The physical rule `TopKAggregation` follows a sort key down by its name. `EnsureRequirements` takes only a limit on the count of rows for a sign that their order matters.

## Fix
The first rule is [not listed](SQ1-a-subquery-beside-attributes-is-dropped.md). An `OFFSET` alone becomes a filter on `row_number()` over the sort's keys (`sql::dialect::ordered_input`).

## Cost
An `OFFSET` without a `LIMIT` sorts twice.

## Review
A second engineer put 2,000 random nests of limits, offsets, windows and `unnest` to PostgreSQL, and found that [an ordered aggregate changes a limit's rows](N-an-aggregates-sort-sinks-below-a-limit.md).
