# N: `FILTER` and `CASE` do not keep a cast from the rows that they rule out

- **State:** fixed
- **Test:** `sql::scripts::functions`

## How it showed
`sum(CAST(body AS INT)) FILTER (WHERE body ~ '^[0-9]+$')` failed on a body that was no number. So did `WHERE CASE WHEN body ~ '^[0-9]+$' THEN CAST(body AS INT) > 1 ELSE false END`.

## Cause
DataFusion works out an aggregate's arguments before its filter, and turns a `CASE` of booleans into `AND` and `OR`.

## Fix
A cast of text, or a division by a column, is put inside a form of `CASE` that the simplifier leaves alone (`sql::dialect::guards`).

## Cost
The condition of such a `FILTER` is worked out twice.
