# N: In `unnest` and in a sort key, an expression is taken for another that is called alike

- **State:** fixed
- **Found by:** a tester of the fix of SQ9
- **Test:** `sql::scripts::parentheses`. Its statements, or ones like them, were seen to fail on the server of f136be30.

## How it showed
`SELECT unnest(ARRAY[(k + 1) * 2]), unnest(ARRAY[k + 1 * 2])` gave the first list twice, and so did `unnest` of two subqueries that differ only in their `FROM` or `WHERE`.
A query that was grouped by `30 - (k - k * 2)` was sorted by that, though its `ORDER BY` had no parentheses. Each was a 200, on c796b1d too.

## Cause
DataFusion matches those by their names, which leave out parentheses and most of a subquery. [SQ9's fix](SQ9-everyday-statements-are-refused.md) shows the parentheses only once a statement has failed.

## Fix
Such a pair is looked for before the statement is planned, and is given different names (`sql::dialect::parentheses`). A query that is grouped by one subquery and sorted by another is refused.

## Cost
That refusal. An output of such a statement that has no alias gets parentheses in its name. An operation of over 2,000 bytes is compared only by its parts.
