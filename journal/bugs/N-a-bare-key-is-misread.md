# N: A bare key of `USING` is taken from an outer query, or has no type

- **State:** fixed
- **Test:** `sql::scripts::joins`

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

## Review
A second engineer put 668 statements to the first fix, to 5c287dd and to PostgreSQL, most of them joins of logs and spans by `trace_id` within `IN`, `EXISTS` and `LATERAL`. Twelve were still answered wrongly:

- A subquery's key came from too far out if the outer table's name also occurred anywhere within the join's query, as `logs` readily does. So did one in a subquery of a later `ON`.
- `SELECT b.k ... a LEFT JOIN b USING (k) GROUP BY k, b.k` grouped by `b.k` alone.

Thirteen that 5c287dd had answered rightly were refused, and a key that three tables share was called ambiguous. The second engineer rewrote the marks as described above.
Now none of the 668 is answered wrongly, and five that 5c287dd answered rightly are refused, all of the kinds under Cost. The five seeds above agree with DuckDB, and of 10,000 further random statements none differs. Nobody else has tried to break the rewrite.
