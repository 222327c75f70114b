# P03: Valid everyday SQL gets a 400 that blames something else

- **State:** fixed
- **Test:** `sql::scripts::clauses`, `sql::scripts::times`

## How it showed
`SELECT service, avg(duration_ns) / 1e6 ... ORDER BY 2` was told to group by its own average, and `time < DATE '9999-12-31'` overflowed: 9 cases.

## Cause
DataFusion's planner confuses outputs with inputs of the same name, knows positions only in some places, and reads fewer forms of time than PostgreSQL.

## Fix
Eight are answered (`sql::dialect::names`, `grammar`, `casts`). A recursion that names itself only in a subquery, which PostgreSQL refuses too, is refused by name.

## Cost
An unaliased output that is computed from groups and sorted by its position is named by its SQL. A statement that cannot be planned is planned twice.

## Review
A second engineer found valid statements that are still refused, as they were before: `(a, b) IN (SELECT ...)`, `INTERVAL '1h30m'`, `date(time)`, and `ORDER BY time::date` after
`SELECT DISTINCT CAST(time AS DATE)`.
