# N: In `unnest` and in a sort key, `n / 4::double` is taken for `n / 4`

- **State:** fixed
- **Found by:** a tester of [the earlier fix](N-expressions-called-alike-are-confused.md), and a developer, who put statements to 831e09a and to PostgreSQL
- **Test:** `sql::scripts::calls_made_alike`, which was seen to fail on the server of 831e09a

## How it showed
`SELECT unnest(ARRAY[n / 4]), unnest(ARRAY[n / 4::double])` gave the first twice, and `GROUP BY n, n / 4 ORDER BY n / 4::double` sorted by `n / 4`. So it went with `+(a + b) * c` and `(x OR y) = ANY(…)`.
Two such aggregates or windows were a 400.

## Cause
DataFusion finds expressions by names that leave out casts and parentheses. We had named the casts of columns, and not those of constants. Our search for pairs did not know a plus sign, `ANY`, `ALL` or the end of `BETWEEN`.

## Fix
`sql::dialect::parentheses` names the casts of constants in any query with a constant in a sort key, and in any statement that fails for two equal names. Arguments of `unnest` that have one are set apart. The search knows those operators.

## Cost
In such a query, an output without an alias shows the cast in its name.

## Review
A second engineer put 2,000 random statements with casts of constants beside computed sort keys to PostgreSQL. None that was right before had changed.
