# SQ11: A NULL map keeps its keys, a `WITH` query differs from itself, and two draws are one

- **State:** fixed
- **Found by:** a tester of c796b1d
- **Test:** `sql::scripts::map_keys`, `sql::scripts::samples`, `sql::a_with_query_is_worked_out_once_unless_it_is_known_not_to_vary`. The tests fail on the server of c796b1d.

## How it showed
`(CASE WHEN level = 'ERROR' THEN attributes END)['route']` gave the routes of all logs. A `WITH` query with `any_value`, or a sample in a recursion, had other rows in each use. Two subqueries with `random()` gave one value.

## Cause
`CASE` only marks a row as NULL, and look-ups ignore the mark. We listed the aggregates that vary, and counted a use in a recursion once. DataFusion runs equal subqueries once.

## Fix
A `CASE` of lists, maps or structs empties its NULLs. The list is now of the aggregates that do not vary, and a use in a recursion counts twice. Each scalar subquery that draws is made unlike any other.

## Cost
More `WITH` queries are recorded, and no filter moves into those.

## Review
A second engineer used sorted and limited `WITH` queries twice. Only [those with `unnest`](N-an-aggregates-sort-sinks-below-a-limit.md) differed from PostgreSQL.
