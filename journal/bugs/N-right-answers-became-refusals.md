# N: SQL that e3ae1b8 answered rightly was refused

- **State:** partly fixed; the rest is [refused by name](../../docs/sql.md#what-is-refused)
- **Test:** `sql::scripts::joins`, `sql::scripts::functions`, `sql::scripts::samples`, `sql::scripts::statistics`, `sql::scripts::correlated`; open: `sql::scripts::known_issue_a_draw_within_two_correlated_subqueries_is_refused`

## How it showed
The fixes of [W03](fixed/W03-sql-times-and-intervals.md) and [W09](fixed/W09-sql-misread.md) refused more than had been wrong:

- `count(t.*)` beside any outer join, even of the table whose rows are kept;
- `USING` after a `RIGHT` or `FULL` join, even of another key;
- `to_char(time AT TIME ZONE ..., '%z')`;
- `extract(second ...)`, or a quotient of any field, as an argument of `make_time`, `repeat` and others that take integers;
- a date plus an interval, minus a number of days;
- a product of two averages of decimals that a subquery supplies;
- a random value `IN` a list of columns.

## Cause
A refusal was cheaper than a rewrite, and two results changed their types.

## Fix
These are answered. `sql::dialect::names` spells out the key of `USING`, and `sql::dialect::joins` gives a padded table a column to count. To look for more, we put some 9,000 queries of DataFusion's own tests to both builds.

## Cost
None.

## Still open
A correlated `IN` or scalar subquery that calls `random()` is refused by name if it lies within another correlated subquery, or in a recursion. Write it as a join, or as `EXISTS`.
Commit e3ae1b8 answered it, with [one draw for all equal outer rows](fixed/N-equal-outer-rows-share-a-subquery.md). That is right only where no two outer rows are equal, or the draw makes no difference.
To tell the outer rows apart they must be numbered and recorded, and rows that depend on a query further out cannot be recorded. `EXISTS` does without that. The others would have to read their draws twice, or group them.

Three of 94,000 random statements are refused by name though e3ae1b8 answered them: seeds 12026832, 12045625 and 13010303. They have aggregates with conflicting orders, or one that cannot slide over a window.
It could not run those either, but here they cannot affect the answer, and it seems to have optimised them away. Leave them out.
In the first two, those aggregates are keys of `ORDER BY` that follow every key of `GROUP BY`, so they can break no tie. `GROUP BY k ORDER BY k, string_agg(a, ',' ORDER BY a), string_agg(b, ',' ORDER BY b)` shows it.
With `count(*)` as the first sort key, e3ae1b8 refuses that too. No fix has been tried: it is a refusal that names its cause, and dropping such sort keys would answer only statements that have no use for them. The third was not traced.

## Refused on purpose
Some forms that e3ae1b8 took are still refused. PostgreSQL refuses them too, or means something else by them:

- `^` between integers where only an integer will do: it is now a power. Write `XOR`.
- `AT TIME ZONE '+09:00'`, which had the opposite sign from PostgreSQL's.
- A date plus an interval, used as a date after it has passed through a subquery, or subtracted from one to give a number. Cast it to `DATE`.
- A recursion that starts a column with an integer and goes on with floats, even whole ones.
- A column that is neither grouped nor aggregated, beside a `GROUP BY` of a `row_number()`.

`count(t.*)` of a padded table is also refused by name beside a `*`, with `DISTINCT`, or if that table is in parentheses with others. There e3ae1b8 counted the padding too.

## Review
A second engineer put 31 statements with `USING` and `count(t.*)` to this build, to 62a37f9 and to PostgreSQL. None was answered wrongly, and none that 62a37f9 answered was refused.
Some [failed unnamed](N-rare-statements-fail-unnamed.md).

A third found three more, and fixed them: `count(t.*)` of a table that is in parentheses but not padded, `var_pop(DISTINCT ...)` under `ROLLUP` or in a window, and `EXISTS` with `random()` in a recursion or another subquery.
The random statements that are refused by name were [put to e3ae1b8](../sql-answers.md#a-hundred-thousand-twice) too.
A fourth put 11 statements of those three kinds to PostgreSQL, none with a recursion. Ten agreed. `count(t.*)` of a padded table in parentheses was refused by name, as before.
