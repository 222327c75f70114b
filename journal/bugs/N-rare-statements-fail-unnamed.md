# N: A few valid statements fail in DataFusion's words

- **State:** partly fixed
- **Test:** `sql::scripts::outer_items`, `sql::scripts::rollup_keys`, `sql::scripts::joins`, `sql::scripts::keys`, `sql::scripts::rollup_parentheses`, `sql::scripts::guarded_subquery`, `sql::scripts::sorted_aggregate`, `sql::scripts::set_types`; open: `sql::scripts::known_issue_a_test_with_a_subquery_guards_nothing_within_a_correlated_one`

## How it showed
Of 50,200 random queries, 7 got a 400 that does not name the construct. Statements written by hand found more.

## Cause
| seeds | | cause |
|---|---|---|
| 8000045, 8019167, 8016891, 8014843 | Inside `ARRAY[...]`, a column of an outer query, or a `WITH` query, is not found | The planner plans a list's items without their context |
| 8017006, 8018696, 11011704 | A key of `ROLLUP` or `CUBE` that is a date plus a number | Type coercion changes the key's name |
| 7015923 | Two kinds of text are compared | [A wrong answer](fixed/N-a-filter-tests-a-namesake.md) that happened to fail |
| | `a.k` among the outputs, beside another that is called `k` | A schema cannot hold both names |
| | `USING` of intervals, in a statement with a subquery | The keys were replaced by their lengths, and `USING` must have plain columns |

## Fix
`ARRAY[...]` of anything but literals becomes a call of `make_array`. A computed key of a grouping set gets an alias (`sql::dialect::grouping_sets`). The output `a.k` is called `"a.k"` where `k` is taken.
A join whose keys are replaced becomes one with `ON`. A [bare key](fixed/N-a-bare-key-is-misread.md) is found beside `||` or a minus sign, and in a later `ON`.

Four more were fixed later:

| | fix |
|---|---|
| A key of `ROLLUP` or `CUBE` such as `(a + 1) * 2` was a syntax error, since the parser took it for a list of keys | It gets one more pair of parentheses before it is parsed (`sql::dialect::grammar`) |
| A subquery did not find the bare key of some joins, and a bare key was a duplicate beside `a.k` | [Names are resolved before planning](fixed/N-a-bare-key-is-misread.md) |
| A correlated subquery was worked out for the rows that `CASE` keeps from it too, and could divide by zero | For those rows, an outer value that it divides by or casts from text is made NULL (`sql::dialect::guards`) |
| Seeds 12045430, 15030212 and 15030252: DataFusion did not recognise the computed `ORDER BY` of a grouped `string_agg` in the sort below it | When such a plan fails, the key is worked out in a projection first (`cautious_rules`) |

And four after those, each with a test that was seen to fail with 3207f60:

| | fix |
|---|---|
| A test of `CASE` that has a subquery or `random()` did not guard a correlated subquery | Each subquery and draw in the test is first worked out as a column, which the guard reads |
| A key of `ROLLUP` or `CUBE` that is a subquery was a syntax error | It gets one more pair of parentheses too |
| Seed 32031638 of `postgres_random.py`: a `string_agg` that is ordered by its own computed argument | The argument reads the projected key too |
| Seed 20439 of `postgres_names.py`: a set operation whose first query has two outputs of one name, such as `a.x` and `d.x` | The second is called `x:1` |

And three after c796b1d, on whose server `sql::scripts::grammar` and `sql::scripts::guarded_subquery` fail:

| | fix |
|---|---|
| `x IN ((SELECT ...), y)` was a syntax error, since the parser took the first item for the whole list | Our grammar parses that list |
| Two outputs without an alias that the planner calls alike, as in `SELECT 1::int, 1::float` or `SELECT NULL, NULL` | The statement is planned again, with each such output called after its text |
| A test of `CASE` that could itself fail did not guard a subquery. No test guarded a subquery in a later test, or the value that is compared with one | The first is a guard like any other. A later test moves into a `CASE` in the `ELSE`, and the value is made NULL for the other rows |

Two aggregates that differ only in the type of a constant [are now answered](fixed/N-a-cast-of-a-constant-has-no-name.md). `unnest` among the outputs of `DISTINCT ON` is refused by name (`sql::scripts::everyday_forms`).
"No field named" in a union of three had the cause of [a wrong answer](fixed/N-a-union-of-three-swaps-columns.md).

Three tests had been loosened around these refusals, and are as they were again: `null_lists.slt` has no alias, `joins.slt` has its filter, and 500 statements with ambiguous names are compared.

## Cost
A plan in which DataFusion does not recognise its own sort is now refused by name. The differential scripts count it among the refusals, and no longer as a failure.

## Still open
Each is a 400.

| | instead |
|---|---|
| Within another correlated subquery or a recursion, a test of `CASE` that has a subquery or `random()` does not guard a correlated subquery. The error is "Divide by zero", or that of the cast | Divide by `nullif(k, 0)`, or use `TRY_CAST` |
| A list beside a value that is a decimal of another type, or a list of decimals beside another number, in `<> ALL`, `\|\|` or a function of lists. The error is "Failed to coerce arguments" | Use `NOT IN`, or cast the value to the type of the items |
| Seed 31011061 of `differential.py`: in the plan for little memory, the input of a merge join is not sorted as DataFusion's check requires. It is refused by name | Read fewer rows, so that the usual plan fits |

About one in 1,000 statements of `postgres_names.py` used to fail with a "Schema error", and not all were traced. Of 4,000 from seed 41,000,000 none does, but nor does any with 3207f60.

## Review
A second engineer fixed the first row of the causes. A third reran the seeds, and fixed the other rows. A fourth put eight statements of those rows' kinds to PostgreSQL.
Seven agreed, and one with the same key twice in a `ROLLUP` was refused by name, as before.
A fifth put some 35 guarded subqueries and keys in parentheses to PostgreSQL or to 646a48f, and found no wrong answer. `CASE WHEN k <> 0 AND 4 / k > 1` divides by zero as it did, since `AND` guards nothing.
The fix for a sorted `string_agg` was not attacked, and seed 32031638 showed a form that it missed.

A sixth put some 30 statements to the last four fixes, most of them guarded subqueries. The whole test of a `CASE` had been worked out for every row. So one with a square root, an overflow or a subquery of several rows failed on rows
that never reach it, where 3207f60 answered. Now only its subqueries and draws are worked out beforehand. A guard also stops at the first test that holds, and that of an inner `CASE` lies within the outer one's.
The three cases at the end of `guarded_subquery.slt` were seen to fail before.
Of 600 random statements with nested `CASE`s and subqueries, none that 3207f60 answered is now answered otherwise or refused, and 84 that it did not answer rightly agree with PostgreSQL.

A seventh read those changes, and put 106 hand-written statements to real nodes of this build and of 3207f60, and to PostgreSQL 15: `CASE`s with subqueries, set operations of logs and spans, `round` and casts.
96 agree with PostgreSQL, of which 3207f60 had 50 right. The other ten are answered as by 3207f60: five round a half away from zero, one divides a sum of `BIGINT`s, and PostgreSQL refuses four.
Of 2,000 from `postgres_random.py`, from seed 41,000,000, 1,891 agree, PostgreSQL refuses 104, five are refused by name, and none is wrong.
A fifth put 1,030 random `CASE`s with subqueries and divisions to PostgreSQL. None got a wrong answer. One was refused as too deep, and eight got "Divide by zero". The three of those that were read have a division that no `CASE` guards, and that PostgreSQL happens to skip.
