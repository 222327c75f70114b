# SQ1: A subquery beside `attributes['k']` is not worked out

- **State:** fixed
- **Found by:** a tester of c796b1d
- **Test:** `sql::scripts::map_keys`. The tests fail on the server of c796b1d.

## How it showed
If a map was read through two subqueries, what the outer one did to its other columns was left out: `date_trunc('hour', time) AS time` stayed the time, and a masked body came out whole.

## Cause
DataFusion's rule `push_down_leaf_projections` puts a projection back only if the set of its columns' names has changed. We ran every rule of DataFusion's but those that we knew to be wrong.

## Fix
The rules are now two closed lists (`sql::dialect::rules`). Of DataFusion's 25 logical rules 12 are listed, and of its 21 physical steps 7. The look-up moves to the scan by a rule of our own (`map_keys`), which follows the map by its position and only ever adds a column.

Computed columns are not renamed throughout the plan. The listed rules resolve a name against their input's schema, in which it is unique.

## Cost
A repeated expression is worked out each time. A top ten of groups holds all the groups, and a `LIMIT` does not stop a window or a `DISTINCT` early.
Tests used to force the plan for little memory by a fault of one dropped rule. They now call `needs_frugal_plan()`.

## Review
A second engineer ran 623 random statements on a new seed against DuckDB, and all agreed. Of 54 statements timed on 300,000 spans on a busy machine, those with JSON members or two distinct counts took two to four times as long as on c796b1d, and `DISTINCT … LIMIT 3` of ten billion generated rows ran out of time.
The tests that call `needs_frugal_plan()` are as strict as before: `EXPLAIN ANALYZE` shows the merge join even where no row is read.
