# N: `NOT IN`, `coalesce` and others work a varying value out twice

- **State:** fixed
- **Test:** `sql::scripts::samples`

## How it showed
`1 NOT IN (S)` was true for 69 of 300 rows, where `S` had one row, picked at random, that was either 1 or NULL. A `LIMIT` with ties can vary in the same way.
`coalesce(CASE WHEN random() < 0.5 THEN 1 END, 0)` was NULL for a quarter of the rows.

## Cause
`NOT IN`, `ANY` and `ALL` read their subquery twice: once for a match, and once for a NULL. DataFusion plans `coalesce` as a `CASE` that names its argument twice.

## Fix
Wherever we copy a plan, a part of it that may vary is recorded once and replayed, as a `WITH` query is (`with_queries::settled`). A random operand of `IN` is drawn once for each row, `coalesce` of
random values has a kernel of its own, and no filter is moved below a `GROUP BY` of a random key.

## Cost
Such a subquery is held in memory, or beyond 8 MiB in a file, and its statement is not shuffled.

## Still open
Where the varying part itself depends on a query two levels out, the statement is refused by name.
