# N: A decimal modulo 1 is 0

- **State:** fixed
- **Found by:** a developer, who read DataFusion's simplifier; it repeated on c796b1d
- **Test:** `sql::scripts::optimizer`, whose last statement was seen to fail on the server of 08b98cd

## How it showed
`SELECT d::numeric % 1 FROM (VALUES (2.5)) AS t (d)` gave 0. Where the 0 had another type than the remainder, a comparison with it was a 400.

## Cause
The simplifier takes `a % 1` for 0 if `a` is never NULL and is no float. It overlooks decimals.

## Fix
The divisor is hidden from it, unless the dividend is a constant (`sql::dialect::simplifier`).

## Review
A second engineer tried `%` in the keys of groups, rollups, windows, joins and correlated subqueries. All agreed with PostgreSQL.
