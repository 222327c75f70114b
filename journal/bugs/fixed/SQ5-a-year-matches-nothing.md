# SQ5: A test of the year matches nothing, and `count(DISTINCT t.*)` is 1

- **State:** fixed
- **Found by:** a tester of c796b1d
- **Test:** `sql::scripts::time_types`, `sql::scripts::rows`. The tests fail on the server of c796b1d.

## How it showed
`extract(year FROM time) < 3000` was NULL for every row. `count(DISTINCT t.*)` was always 1.

## Cause
The simplifier put bounds on the time in the place of the test, and a New Year that nanoseconds cannot count to became NULL. The planner takes any star for the constant 1.

## Fix
The test stays, as does one of `floor`. Bounds that are derived from it only prune (`sql::pushdown::implied`). `t.*` under `DISTINCT` is spelled out as a row, and a star is refused in any other place than a count.

## Cost
A filter on the year is worked out for the rows of that year, so rollups alone no longer answer it.

## Review
A second engineer tried far years under `IN`, `BETWEEN` and `NOT`, and counts of rows. All agreed with PostgreSQL or were refused by name.
