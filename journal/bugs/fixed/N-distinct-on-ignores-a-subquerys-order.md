# N: `DISTINCT ON` ignores its subquery's order, and a sort shuffles the items of `unnest`

- **State:** fixed
- **Found by:** a tester of the fix of SQ10
- **Test:** `sql::scripts::orders`, and two statements of `sweep_statements.sql`. They were seen to get other rows from the server of 79a50df0.

## How it showed
`SELECT DISTINCT ON (service) * FROM (SELECT * FROM logs ORDER BY time DESC) AS t` gave any log of each service. `SELECT time, unnest(words) … ORDER BY 1` gave a row's words in any order.

## Cause
`DISTINCT ON` numbered its rows by its own keys alone. A sort above `unnest` is not stable, where PostgreSQL sorts first and then spreads the lists.

## Fix
The subquery's keys break the ties of `DISTINCT ON`, and the items' places break those of the sort (`sql::dialect::ordered_input`).

## Cost
The rows below a sorted `unnest` are always numbered.

## Review
A second engineer tried some 45 statements with `WITH`, limits, unions, joins and correlated subqueries. The only differences from PostgreSQL in order were ties of `DISTINCT ON`, where its own sort is not stable and picks any row.
