# N: A union of three swaps the columns of its second query

- **State:** fixed
- **Found by:** a tester of the fix of [the type of a `CASE`](N-a-case-has-the-type-of-its-first-result.md); it repeated on c796b1d and 831e09a
- **Test:** `sql::scripts::nested_unions`. Statements like its own were seen to fail on the server of 831e09a

## How it showed
`SELECT 1 AS a, 2 AS b UNION ALL SELECT DISTINCT b, a FROM t UNION ALL SELECT 0.5, 0.25` had `t.a` in its first column. Where the second query had other names, the statement failed with "No field named".

## Cause
The third query widens the types, so casts are put above the union of the first two. DataFusion's `optimize_unions` moves those onto each side, where they find their columns by name. A side that ends in `DISTINCT`, `ORDER BY` or `LIMIT` still has its own names.

## Fix
The rule is kept from a union whose inner one has a side with other names (`sql::dialect::rules`).

On 08b98cd a filter above such a union still failed with "No field named", where a side had the same names under a table's, as `t.b` for `b`. The table is now compared too.
