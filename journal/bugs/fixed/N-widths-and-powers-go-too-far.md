# N: A join's key is shifted at the wrong width, and everyday powers are refused

- **State:** fixed
- **Found by:** a tester of the fix of [the four types](N-four-types-differ-from-postgresql.md)
- **Test:** `sql::scripts::widths`, `sql::scripts::decimal_powers`. Statements like their new ones were seen to fail on the server of f136be30. `sql::scripts::case_types`

## How it showed
c796b1d answered the first three as PostgreSQL does.

| | was | now |
|---|---|---|
| `k << 33`, for a key of `USING`, `EXCEPT` or `INTERSECT` with an `INT` on one side and a `BIGINT` on the other | shifted as an `INT` | a 400, unless the width does not matter |
| A variance by hand, `sum(power(duration_ns::numeric - mean, 2))` | a 400 once a duration was 95 ms from the mean | answered |
| `row_number() OVER () << 32`, and a `BIGINT` that went through `lag` or `nullif` | a 400 | answered |
| `n << 33` of `VALUES (1::int), (2)` | shifted as a `BIGINT` | as an `INT` |

## Cause
The search for a width took a join's column from its own side, took the planner's cast in `VALUES` for a written one, and did not know windows.
A power was refused beyond 15 digits wherever it stood, though its type is `DOUBLE`, which promises no more.

## Fix
A column that a join equates with a wider one is in doubt. Windows, `nullif`, `VALUES` and scalar subqueries are followed (`sql::dialect::widths`).
A power is refused only where its last digits are asked for: if it is constant, is cast to an exact type, or stands before `%` (`powers`).

## Cost
Any other power of a decimal is the nearest float, as on c796b1d, so its digits after the 15th may differ from PostgreSQL's. That holds too if it is cast only after a sum or a subquery.
A column of a recursive query is still in doubt, so `n << 1` there needs a cast once it passes 31 bits.

## The width of a `CASE`
`to_hex(CASE WHEN … THEN -1::int ELSE 1 END)` had 16 digits for PostgreSQL's 8, and such a `CASE` could not be shifted by an `INT`. The cause was [a wider one](N-a-case-has-the-type-of-its-first-result.md).
