# N: A bare key of `USING` is taken from an outer query, or has no type

- **State:** partly fixed
- **Test:** `sql::scripts::joins`, `sql::scripts::sort_names`; open: `sql::scripts::known_issue_a_star_does_not_put_the_keys_of_using_first`, `sql::scripts::known_issue_a_star_loses_a_key_of_a_subquerys_using`, `sql::scripts::known_issue_a_key_of_using_has_the_type_of_its_left_column` and `sql::scripts::known_issue_an_output_hides_the_key_of_a_join_in_parentheses`

## How it showed
Four of 100,000 random statements were answered wrongly: seeds 12016530, 12019849, 12022255 and 12039209. In `logs WHERE trace_id IN (SELECT trace_id FROM a JOIN b USING (trace_id))`, the inner `trace_id`
was the outer row's, so 19 rows passed for 12. Commit e3ae1b8 read it in the same way, but then refused most such subqueries as correlated. Since any correlated subquery is answered, the mistake had become an answer.

Seed 11002100 failed on `flags * INTERVAL '1 day'` after `USING (flags)`. That cause gave wrong answers too: a date plus five hours stayed at midnight, and a decimal 2 divided by 3 was 0.66666.

## Cause
Both tables have the key, so its bare name is ambiguous to the planner until it has planned the whole expression. Meanwhile it looks for the name in outer queries, and our corrections of operators find no type for it.

## Fix
`sql::dialect::bare_keys` marks each name that may be a key of `USING` or `NATURAL`, and lists the tables that share it. The name becomes the first one's column, also in a subquery that has no column of that name.
While an operator is planned, a name that two tables share has the type of the left one's column.

## Cost
The planner tells us only the name of the table in which it found a column. So some bare names in a subquery of a join are refused, if a query outside the join has a column of that name too. Put the table's name before them.

- The key of a `RIGHT` or `FULL` join, of a join in parentheses, or of a `LEFT` join that is not the first in `FROM`.
- Any name that reaches past a `NATURAL` join.
- A name whose table is called the same as one outside the join, unless that is the subquery's own table.

They were given the outer column. That was right if the name was no key, or if the two columns were equal.
A key of a join in parentheses may be called ambiguous instead, where the planner used to take an outer query's column.

`USING` or `NATURAL` beside parentheses that hold a `RIGHT` or `FULL` join by that key is refused, even where no row is padded.

## Review
A second engineer put 668 statements to the first fix, to 5c287dd and to PostgreSQL, most of them joins of logs and spans by `trace_id` within `IN`, `EXISTS` and `LATERAL`. Twelve were still answered wrongly:

- A subquery's key came from too far out if the outer table's name also occurred anywhere within the join's query, as `logs` readily does. So did one in a subquery of a later `ON`.
- `SELECT b.k ... a LEFT JOIN b USING (k) GROUP BY k, b.k` grouped by `b.k` alone.

Thirteen that 5c287dd had answered rightly were refused, and a key that three tables share was called ambiguous. The second engineer rewrote the marks as described above.
Now none of the 668 is answered wrongly, and five that 5c287dd answered rightly are refused, all of the kinds under Cost. The five seeds above agree with DuckDB, and of 10,000 further random statements none differs.

A third engineer put about 100 statements by hand to the rewrite and to PostgreSQL, and 21,500 (the last 8,000 after most of the mends) from a generator of joins by `USING` and `NATURAL`, with subqueries, `WITH`, `LATERAL`, groups, windows, quoted names and aliases that shadow keys.
About a third of those were refused, by 5c287dd too. Another 5,000 of the usual random statements, from seed 77100000, had no wrong answer. These were wrong, and are mended:

- **By the rewrite:** `SELECT b.k AS k ... a LEFT JOIN b USING (k) ORDER BY k` sorted by the key and not by the output, and so did `(b.k)` and `DISTINCT ON (k)`. With `SELECT DISTINCT` it was refused.
- After a `RIGHT` or `FULL` join, the same happened with an output `b.k` or `b.*`. Conversely, `ORDER BY k + 0` took such an output for the key.
- `c JOIN (a RIGHT JOIN b USING (k)) USING (k)` joined by `a.k`, and lost rows. It is now refused, as it is without the parentheses wherever it cannot be spelt out.
- Without any join, `SELECT k AS x FROM t ORDER BY x + 0` sorted by the output if `t` was a subquery or a `WITH` query and its column `x` was named nowhere else. `sql::dialect::inputs` now finds such columns. `ORDER BY (x)` now means the output.

Without the mends, 14 of the 15 statements of `sort_names` fail, and the two new ones of `joins` count 0 for 1.
After all but the refusal, 9,000 random statements from seed 77200000 had no wrong answer by DuckDB, and of 3,000 put to PostgreSQL one differed. That is seed 77201608, `GROUP BY ROLLUP (x) HAVING NOT (x AND x)` for a boolean expression `x`.
PostgreSQL gives two rows, though only one group can have `x` false. Stratum gives one.

Of the first 13,500 generated statements, 21 that 5c287dd had answered rightly were refused. The fifteen that were read are of the kinds under Cost, but for two with an output of the key's name.
Subqueries nested in six ways, 12 to 20 deep, were planned about as quickly as at 5c287dd. The marks take cubic time in the joins of one `FROM`: 2 s for 600, where planning 300 took over 4 s with or without them.
Nested `EXISTS` and chains of `FULL JOIN ... USING` take exponential time, as at 5c287dd: 16 of either take seconds. The deadline ended those that reached it.

A fourth engineer put about 11,000 generated statements to the mends, to 5c287dd and to PostgreSQL. They sort by an alias, a position, an aggregate or an expression of an alias, with `DISTINCT`, `GROUP BY`, `UNION`, `WITH` and `USING`.
Of the 6,488 that PostgreSQL answers, none is answered wrongly or newly refused, 120 were wrong at 5c287dd, and 93 were refused and are now right.
Of the others, 67 are newly refused. Those that were read have an alias with the name of a text input inside arithmetic or the like, as in `SELECT n AS body FROM t ORDER BY body + 1`.

About 100 more by hand showed the refusal under Cost, and one fault that the mends made wider: an `ORDER BY` after a query in parentheses took that query's input for its output of the same name.
That is fixed: such a query is put in a `FROM` before planning, where its outputs get their names back (`sql::scripts::sort_names`).

Another engineer put 1,209 statements with an `ORDER BY` after parentheses to that fix, to 62a37f9 and to PostgreSQL, which answers 867. Of those, 851 agree, of which 62a37f9 had 137 wrong and refused 139.
Eleven are in the wrong order, and ten of them were at 62a37f9 too. The six that were read have an expression as a key after a lone `SELECT` in parentheses, which is [still open](N-a-sort-key-takes-an-output-for-an-input.md).
Five are refused. Three of those 62a37f9 answered: they have a `UNION` within a `UNION`, and the fix had broken them. As that engineer proposed, the subquery that it makes now has an alias, and `sort_names` has the case.

## Still open
These come from how the planner keeps both columns of a key, and were the same at 5c287dd. No fix has been tried.

| | instead |
|---|---|
| `*` over an inner join with `USING` does not put the keys first, and among three tables may show a key twice. That matters where columns are taken by position | Name the columns |
| `*` over tables `a` and `b` leaves out `b.k` if a subquery has `a JOIN b USING (k)` under the same names | Give the subquery's tables other aliases |
| A key has the type of its left column and not the common type, so `k / 2` is an integer division though the right one is a `DOUBLE` | Cast the left column |
| If the join is in parentheses, `SELECT b.k ... ORDER BY k + 0` sorts by the output and not by the key | Put its table's name before it |

For `*`, spelling out the columns before planning should do. That needs each table's exact columns, in order.
