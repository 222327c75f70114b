# N: Scalar subqueries that differ only in their filters give one value

- **State:** fixed
- **Test:** `sql::scripts::subqueries`

## How it showed
`SELECT (SELECT count(*) FROM logs) AS a, (SELECT count(*) FROM logs WHERE body LIKE '%1') AS b` gave the first count twice. The comparison with PostgreSQL found it.

## Cause
DataFusion runs equal subqueries once, and compares scans by their names and not their sources. We move a table's filters into its source, and named every such scan `logs` or `spans`.

## Fix
Each has a name of its own (`sql::lower`), and a table function's name includes its arguments (`sql::dialect::relations`).

## Cost
A subquery that is written twice is run twice.

## Review
A second engineer ran about a dozen statements whose subqueries differ only in a filter, a `LIMIT`, their `VALUES` or a table function's arguments: in the select list, in `WHERE`, under `EXISTS` and over a shared `WITH` query.
Every answer was right. Two `EXISTS` in one select list are refused unless they have aliases, and the error says so.
