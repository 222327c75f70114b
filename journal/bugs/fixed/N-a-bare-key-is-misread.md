# N: A bare key of `USING` is taken from an outer query, or has no type

- **State:** fixed
- **Test:** `sql::scripts::joins`, `sql::scripts::sort_names`, `sql::ambiguous_names_agree_with_postgresql`

## How it showed
Four of 100,000 random statements were answered wrongly: seeds 12016530, 12019849, 12022255 and 12039209. In `logs WHERE trace_id IN (SELECT trace_id FROM a JOIN b USING (trace_id))`, the inner `trace_id`
was the outer row's, so 19 rows passed for 12. Commit e3ae1b8 read it in the same way, but then refused most such subqueries as correlated. Since any correlated subquery is answered, the mistake had become an answer.

Seed 11002100 failed on `flags * INTERVAL '1 day'` after `USING (flags)`. That cause gave wrong answers too: a date plus five hours stayed at midnight, and a decimal 2 divided by 3 was 0.66666.

A first fix worked from the statement's text, form by form. Five reviews, with some 35,000 statements put to PostgreSQL, each found more. At 646a48f these were left:

- `*` did not put the keys first, and among three tables could show a key twice. It left out `b.k` if a subquery had `a JOIN b USING (k)` under the same names.
- A key had the type of its left column, so `k / 2` was an integer division though the right one was a `DOUBLE`.
- If the join was in parentheses, `SELECT b.k ... ORDER BY k + 0` sorted by the output.

## Cause
The planner keeps both tables' columns, so the key's bare name is ambiguous to it. It then looks for the name in outer queries, and our corrections of operators find no type for it. The text does not tell which columns a table has.

## Fix
The planner no longer sees `USING`, `NATURAL` or `*`. `sql::dialect::names` plans each table of a `FROM` on its own to learn its columns and their types, and resolves names by PostgreSQL's rules:

- `USING` and `NATURAL` become `ON`. Each key becomes one column, ahead of the others: `a.k`, `b.k` or `coalesce(a.k, b.k)`, by the kind of join and the wider type.
- `*` becomes the list of columns, and a bare key becomes its expression, at any depth of subquery.
- A name that two tables have is an error, and is not taken from an outer query.

So the forms that the first fix refused are answered too: `*` over an outer join with `USING`, a `NATURAL` `RIGHT` or `FULL` join, and a bare key in any subquery.

Three more wrong answers were found on the way, and are fixed. A subquery without an alias showed the names of the tables within it, and so hid an outer table of such a name. A `NATURAL LEFT JOIN` without a common column was a cross join, and so did not pad. After `WITH RECURSIVE`, the `ORDER BY` and `LIMIT` of any union were ignored.

## Cost
A subquery in `FROM` is planned once more, without its `WHERE`, for each `FROM` that it lies within. It is optimised and run once. A `WITH` query is planned twice more. The [review](#review) has times.

These are now refused:

- `NATURAL` over two unnamed outputs such as `max(a)` and `max(b)`. PostgreSQL calls both `max` and joins by them, and we did not.
- `LIMIT` or `OFFSET` on a recursion. It was ignored, and PostgreSQL refuses it.
- Beside `USING`, the name of a table that lies within a subquery without an alias. PostgreSQL refuses that too.
- After `|> JOIN b USING (k)`, which PostgreSQL lacks, `b.k`. Write `k`.

## Checks
`postgres_names.py` makes statements in which tables, columns and outputs share a few names, with keys of four types. Of 600, commit 646a48f agreed with PostgreSQL on 204, answered one wrongly, and refused or failed on 326. PostgreSQL refused the rest.

Of 4,000 from seed 20000, PostgreSQL answers 3,513. Of those, 3,490 now agree and none is wrong. The other 23 are 400s, and 646a48f answered none of them rightly.
After two last mends, 3,000 from seed 50000 gave the same picture: of 2,694, none is wrong and 30 are such 400s.

Some 2,650 queries of DataFusion's own tests that 646a48f answers gave the same rows and names of columns as before.

While the fix was written, 5,500 more showed repeated outputs being refused, which is mended, and one difference that is PostgreSQL's: it takes a constant key of `ROLLUP` for constant in `DISTINCT ON`, though that key can be NULL.

## Still open
Nothing that the standard settles. A computed output without an alias has another name than in PostgreSQL, which calls it `max` or `?column?`. So that name does not find it from outside its query, and `NATURAL` does not join by `?column?`.

A key that joins an integer to a `NUMERIC(5, 1)` has that scale, so as text it is `1.0`, where PostgreSQL has `1`.

## Review
A second engineer put some 270 statements written by hand to 646a48f and to the rewrite, and 65 more to PostgreSQL too. They had stars with `EXCLUDE` and `REPLACE`, quoted names, recursions, `UNNEST`, `LATERAL`, windows and the web UI's examples.
No key or star was misread. The changes of answer, name or type were those listed above, an unnamed subquery that is now called by its text, and the faults under [sort keys](N-a-sort-key-takes-an-output-for-an-input.md#review).

Planning was timed once each on an overloaded machine, with a deadline of 6 s. No shape became exponential. Each statement ended by its deadline, and the parser refuses a nest of 24 subqueries.

| | 646a48f, s | now, s |
|---|--:|--:|
| 22 nested subqueries in `FROM` | 0.02 | 0.10 |
| A chain of 50, 200 and 400 `WITH` queries | 0.05, 0.67, 1.8 | 0.16, 3.8, over 6 |
| 18 and 20 `WITH` queries, each within the next | 1.4, 2.7 | 3.1, over 6 |
| 25,000 rows of `VALUES` in a `WITH` query | 0.41 | 1.2 |
| A union of 200 scans | 0.91 | 1.1 |
| 30 `FULL` joins with `USING` | over 6 | 0.08 |

`SELECT 1+1+...` with many thousands of terms now overflows its worker's stack, where it met the limit on memory. Both are a 400, but `sql_that_planning_cannot_survive_ends_alone` expects the latter.

The generator is right to leave out constant keys. PostgreSQL 15.18 gives two rows for `SELECT 1 + 0, count(*) ... GROUP BY ROLLUP (1 + 0)`, with 1 and NULL. With `DISTINCT ON` that key it gives one, but two if the groups come from a subquery with `OFFSET 0`. We give two.

Of 5,000 statements of `postgres_names.py` from seed 34000000, two were wrong for [another reason](N-except-keeps-the-left-type.md), 42 were refused by name and three failed with a "Schema error".

The resolver copied every output, which overflowed the stack on a sum of very many terms and failed `sql_that_planning_cannot_survive_ends_alone`. It now copies one only beside a subquery, the only case in which the copy is used. A third engineer read that change, and the widening of `EXCEPT`.
