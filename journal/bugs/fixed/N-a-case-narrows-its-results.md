# N: A `CASE` narrows its results, and a float beside a decimal becomes one

- **State:** fixed
- **Found by:** a tester of the fix of [the type of a `CASE`](N-a-case-has-the-type-of-its-first-result.md)
- **Test:** `sql::scripts::case_types` and `sql::scripts::rounded_decimals`. Statements like their new ones were seen to fail on the server of ed3cd313. And `sql::scripts::floats_beside_decimals`, whose statements were seen to fail on the server of 08b98cd

## How it showed
831e09a answered all four rightly.

| | was | now |
|---|---|---|
| `CASE WHEN … THEN lag(n, 1, 0.5) OVER … ELSE 0 END`, of an `INT` | 0 | 0.5 |
| `CASE WHEN … THEN 16777217 ELSE sqrt(r) END`, of a `REAL` | 16777216 | 16777217 |
| `CAST(CASE WHEN … THEN f ELSE 3::numeric END AS INT)`, of the `DOUBLE` 0.5 | 1 | 0 |
| `round(9::numeric / 7, 2::int)::text` | `1.29000000000000` | `1.29` |

## Cause
A `CASE` now casts its first result as it is planned, but `lag` and `sqrt` got their own types only later. And DataFusion's common type of a float and a decimal is a decimal of 15 places.
The text of a rounded decimal looked for a bare literal.

## Fix
`lag` and `lead` get their types as they are planned, which also keeps a decimal from being divided by a rounded default. Beside a `DOUBLE` that is no literal, the other results are floats (`sql::dialect::planned_types`, `numbers`).
Whether a half is rounded to even goes by the results of a `CASE`, and no longer by its conditions too (`casts`).

## Everywhere else
A `DOUBLE` beside a decimal also became a decimal of 15 places in `UNION`, `EXCEPT`, `INTERSECT`, `VALUES`, `coalesce`, `greatest`, `least`, `nullif`, `ARRAY[…]`, `lag`, `IN`, `BETWEEN`, `IS DISTINCT FROM`, `ALL` and the operand of a `CASE`.
So `1e-20` was 0, and a NaN was a 400. One rule now serves them all: beside a float that is no literal, the decimals become floats (`sql::dialect::decimals`).
A union's coercion starts from the types that it was planned with, so it is built anew once those of its first side have changed.

## Cost
Such a result is a `float` in the answer, and no longer a `decimal`. An average of integers is a float here, so a decimal beside one keeps only 17 digits.

## Review of the rule for floats
A second engineer put 10,000 nested set operations of mixed types to PostgreSQL, and found none that was wrong or newly refused. [A half was rounded otherwise](N-a-coerced-decimal-rounds-to-even.md) in `least` and `nullif`.
