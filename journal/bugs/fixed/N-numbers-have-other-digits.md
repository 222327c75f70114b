# N: Rounded numbers, long literals and booleans have other digits than in PostgreSQL

- **State:** fixed
- **Found by:** a developer, who put statements to 831e09a and to PostgreSQL; `concat` by the sweep
- **Test:** `sql::scripts::digits`, which was seen to fail on the server of 831e09a

## How it showed
| | was | now |
|---|---|---|
| `round(100.0 * a / b, 1) \|\| '%'` | `31%` | `31.0%` |
| `floor(x::numeric) \|\| 's'` | `13.0000000000s` | `13s` |
| `12345678901234567890123 = 12345678901234567890124` | true | false |
| `123456789012345.6789::numeric(25, 4)` | `….6700` | `….6789` |
| `CAST(percentile_cont(0.5) … AS INT)` of 2 and 3, and so `cume_dist`, `date_part` and their like | 3 | 2 |
| `concat(true)`, which was documented | `true` | `t` |
| `'' -> ARRAY['a']`, where PostgreSQL takes the literal for a map | NULL | a 400 |

## Cause
Where PostgreSQL has a decimal we often have a float, which knows no places and holds 15 digits. Which floats are floats in PostgreSQL too was known only of casts.

## Fix
The text of a number that has just been rounded has its places (`sql::dialect::floats`, `numbers`). A long literal is read from its digits (`literals`). The aggregates and window functions that never give a decimal are listed (`casts`).

## Cost
A rounded float that becomes a text only in an outer query still shows as the `DOUBLE` that it is.

## Review
A second engineer tried 25 such texts. A rounded float also shows as a `DOUBLE` if it is a key of `GROUP BY` or a result of `CASE` before it becomes a text.
