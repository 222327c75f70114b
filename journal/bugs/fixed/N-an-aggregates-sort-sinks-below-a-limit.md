# N: An ordered aggregate changes the rows of a `LIMIT` below it

- **State:** fixed
- **Found by:** a tester of the fix of SQ2
- **Test:** `sql::scripts::orders`. Its new statements were seen to fail on a server without this fix.

## How it showed
`count(*)` beside `array_agg(body ORDER BY body)` over `LIMIT 5 OFFSET 2` was 3, on c796b1d too. Over an `unnest` of sorted rows under a `LIMIT`, `string_agg` lacked items, and a `WITH` query that was used twice had other rows.
An aggregate with one sort key twice was a 400 in Arrow's words.

## Cause
DataFusion moves the sort that an aggregate needs below a limit, and there keeps only as many rows as the limit hands on, without those that it skips.
To order the items of an `unnest` we turned the sort below it into a numbering. That left no sort for a limit above to find, nor for a window in between that had not yet inherited it.

## Fix
No such sort passes the operator that we now put between a limit and an aggregate or merge join (`sql::dialect::equivalences`). The items of an `unnest` get a sort of their own, and a window keeps its input's until it has inherited it (`ordered_input`). A repeated key is dropped.
Afterwards 2,800 random nests of limits, windows and `unnest` agreed with PostgreSQL.

## Cost
A `GROUP BY` above a limit may share its rows out once more.
