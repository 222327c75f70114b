# N: A name inside a sort key is taken for an output, though an input has that name

- **State:** fixed
- **Test:** `sql::scripts::sort_names`, `sql::ambiguous_names_agree_with_postgresql`, `sql::scripts::guessed_sort_key`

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

A statement that fails in this way is planned once more. A name then means an output where the input is ambiguous or has been grouped away, and so never within an aggregate or a key of `GROUP BY`.
So `SELECT sum(n) AS n ... HAVING n > 1` is answered, though PostgreSQL refuses it. A third try lets the sort keys of ungrouped rows mean outputs too, for `SELECT length(x) AS x ... ORDER BY -x`.
That try used to apply to every query of the statement, and so changed the rows of an inner query that was valid. Now, once it has succeeded, the guess is taken back from one query after another, and stays only where the statement cannot be planned without it.
The comparisons with PostgreSQL are under [bare keys](N-a-bare-key-is-misread.md#checks).

## Cost
That of [bare keys](N-a-bare-key-is-misread.md#cost). `EXPLAIN` shows a renamed output as `time ⟨output⟩`.
`(SELECT ... LIMIT 3) ORDER BY x` now sorts before it limits, as in PostgreSQL. To limit first, put the query in a `FROM`.
A statement that needs the third try is planned once more for each ungrouped query that sorts by an expression. Only the first 16 of those may guess: if a later one needs to, the statement gets its original 400.

## Review
A second engineer found three faults, and fixed them.

- **Wrong answers that 646a48f did not give.** The second try took every name in `HAVING` for an output. In `SELECT upper(service) AS service, sum(n) AS n ... GROUP BY service HAVING service = 'a' ORDER BY -n`, no row passed.
  `HAVING sum(n) > 0` became a sum of sums, and was refused. The second try now guesses only as described above.
- **Another.** Beside `DISTINCT ON`, a position was replaced by its output. If that was the number 2, it was taken for a position again. Such an output now gets an alias.
- An output that the statement itself called `"tokens (output)"` came back as `tokens`, as at 646a48f. The mark is now `⟨output⟩`.

To check the second try, 1,500 statements of `postgres_names.py` from seed 33000000 were each given an unused `WITH` query that forces it. Before the fix, 11 were wrong and 38 failed. Now none is wrong, and 16 fail.

A third engineer checked those fixes, and the confining of the third try, with a generator of their own. Its 1,500 statements give outputs the names of inputs, beside `HAVING`, `ROLLUP`, `DISTINCT ON` and subqueries, and two in three force the second or the third try.
Of the 1,136 that PostgreSQL answers, 1,114 have the same rows, and 22 get a 400. The five of those that were looked at have `DISTINCT ON`: three in a statement that forces the third try, and two with `ROLLUP` and a subquery in `HAVING`.
