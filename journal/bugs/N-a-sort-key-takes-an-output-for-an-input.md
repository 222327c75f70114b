# N: A name inside a sort key is taken for an output, though an input has that name

- **State:** fixed
- **Test:** `sql::scripts::sort_names`, `sql::ambiguous_names_agree_with_postgresql`

## How it showed
In the reviews of [bare keys](N-a-bare-key-is-misread.md). In `SELECT k AS x FROM t ORDER BY x + 0`, the second `x` means the column of `t`, but the rows were sorted by the output.

## Cause
The planner looks among the outputs first. An earlier fix renamed an output for the time of planning if an input had its name, but told that from the statement's text. It missed these:

- The input is an unnamed column of `VALUES`, such as `column2`, or an output in parentheses of a subquery.
- The query is in parentheses and its `ORDER BY` is outside them.
- The name is in a subquery of the sort key: `ORDER BY (SELECT x)`.

## Fix
`sql::dialect::names` plans each table of a `FROM` on its own, and so knows its real columns. In a query with `ORDER BY`, `DISTINCT ON`, `GROUP BY`, `HAVING` or `QUALIFY`, every output that has the name of an input,
or of an outer query's column, goes by another until the query is planned. The planner then has no two meanings to choose between. A bare name or a position is replaced by the output that it means.

An `ORDER BY` after parentheses is moved inside them, as PostgreSQL does. An input that only a subquery in a sort key names is kept below the sort.

A statement that fails in this way is planned once more with outputs before inputs, as before. So `SELECT sum(n) AS n ... HAVING n > 1` is still answered, though PostgreSQL refuses it.

## Cost
That of [bare keys](N-a-bare-key-is-misread.md#cost). `EXPLAIN` shows a renamed output as `time ⟨output⟩`.
`(SELECT ... LIMIT 3) ORDER BY x` now sorts before it limits, as in PostgreSQL. To limit first, put the query in a `FROM`.

## Still open
Nothing that we know of. The comparisons with PostgreSQL are under [bare keys](N-a-bare-key-is-misread.md#checks).
