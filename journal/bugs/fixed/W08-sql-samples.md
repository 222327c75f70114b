# W08: A sample is drawn in the wrong place, and a WITH query differs from itself

- **State:** fixed
- **Test:** `sql::scripts::samples`

## How it showed
`WHERE random() < 0.1` over a `GROUP BY` kept nearly every group, each with a tenth of its count. A top 100 with ties, joined to itself, had fewer than 100 rows.

## Cause
The optimiser moves a condition without columns below any operator, and copies operands. Each use of a `WITH` query is planned by itself.

## Fix
Such a condition stays where it is written (`sql::dialect::samples`). A `WITH` query that is used twice and may vary, by `random()`, a limit, a window or a sum of floats, is run once
and replayed (`with_queries`).

## Cost
Such a `WITH` query is worked out whole, without the filters of its uses, as in PostgreSQL. Beyond 8 MiB it goes to disk, and its statement is not shuffled.

## Review
A second engineer found that the fix gave wrong answers. If two uses of a shared query took different attributes, the optimiser moved each lookup into its own copy, and both then
read the first one's recording. Those rules now skip such a plan, and any rule that changes how many columns a shared query has is an error. A shared query also lost its `ORDER BY`:
its recording now holds the sort's keys. `sql::scripts::samples` tests both.
