# W07: Regrouping a grouped subquery miscounts

- **State:** fixed
- **Test:** `sql::scripts::regrouping`

## How it showed
Over a subquery of hours, `GROUP BY CAST(h AS DATE), ...` gave a row for each hour. After `unnest`, a `DISTINCT` or a whole join was left out: 8 cases.

## Cause
DataFusion takes the keys of a group to determine the row. It matches keys by names that leave casts out, and goes on believing so after rows are repeated.

## Fix
Those functional dependencies are taken from each table in `FROM`, and from the plan before each rule that uses them (`sql::dialect::dependencies`). A cast that is written has a
name of its own (`cast_names`).

## Cost
A needless `DISTINCT` or join over a grouped subquery is now run. Unaliased columns change names: `CAST(time AS DATE)` is `time`, and `sum(CAST(x AS INT))` shows the cast.
A query may select a column that its `GROUP BY` determines but does not name only if the subquery has no join or `unnest`.

## Review
A second engineer grouped, regrouped and sorted by casts, and by outputs that have the names of inputs. No answer was wrong.
