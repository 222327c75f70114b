# N: A bare key of `USING` is taken from an outer query, or has no type

- **State:** fixed
- **Test:** `sql::scripts::joins`

## How it showed
Four of 100,000 random statements were answered wrongly: seeds 12016530, 12019849, 12022255 and 12039209. In `logs WHERE trace_id IN (SELECT trace_id FROM a JOIN b USING (trace_id))`, the inner `trace_id`
was the outer row's, so 19 rows passed for 12. Commit e3ae1b8 read it in the same way, but then refused most such subqueries as correlated. Since any correlated subquery is answered, the mistake had become an answer.

Seed 11002100 failed on `flags * INTERVAL '1 day'` after `USING (flags)`. That cause gave wrong answers too: a date plus five hours stayed at midnight, and a decimal 2 divided by 3 was 0.66666.

## Cause
Both tables have the key, so its bare name is ambiguous to the planner until it has planned the whole expression. Meanwhile it looks for the name in outer queries, and our corrections of operators find no type for it.

## Fix
`sql::dialect::bare_keys` marks each name that may be a key of `USING` or `NATURAL`, and keeps it in its own query. While an operator is planned, a name that two tables share has the type of the left one's column.

## Cost
A subquery that names its outer query's key without a table is refused by name, if a query further out has a column of that name. It was given that column.
So is any bare name that reaches past a `NATURAL` join from a subquery of it.
In a later `ON`, or in the `WHERE` of a `NATURAL` join, a subquery's bare key is now [called ambiguous](N-rare-statements-fail-unnamed.md), as it is outside of subqueries.

## Review
Nobody else has tried to break this fix.
