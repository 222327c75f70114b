# N: Equal floats are different keys, and lists sort wrongly

- **State:** fixed
- **Test:** `sql::scripts::keys`, `sql::random_queries_agree_with_postgresql_or_are_refused_by_name`

## How it showed
`GROUP BY` made two groups of NaN, and the NaN of `0.0 / 0.0` sorted before every number. `[0.0]` and `[-0.0]` were distinct. `ORDER BY list DESC LIMIT 5` left out lists that held a NULL.
The plan for little memory could not join on a list.

## Cause
Arrow compares floats by their bits, and DataFusion corrects that only for a zero outside a list. Its `<` takes a NULL item for the least and its sorts for the greatest, and a top-k sort uses both.

## Fix
`sql::dialect::keys` puts a canonical key in place of each such value, as for [intervals](W03-sql-times-and-intervals.md). A list or struct is compared as bytes in Arrow's row format.
A scan drops the sign of a zero or NaN that it reads from text.

## Cost
One more pass over each float that is compared, sorted or grouped. A group of zeros shows `0`, and `as_number('-0')` is `0`.

## Review
A second engineer compared some 25 statements with float, struct and map keys, over 120,000 rows, with 62a37f9 and where it has them with PostgreSQL, and the scans of 11 more with 62a37f9's. No filter or aggregate left its scan.
Maps are still compared by their bits. Only a map that a statement builds can hold a float, and PostgreSQL has none to say what is right.
