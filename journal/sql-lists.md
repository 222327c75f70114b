# Closed lists for SQL

We promise PostgreSQL's answer, or a 400 that names the construct. Up to c796b1d we accepted all of DataFusion and corrected a list of known faults, so each new reader found another.
A sweep of 14,882 accepted forms found 624 that differed from PostgreSQL, and 4,725 with no reference at all.

## The decision

What is not listed does not run.

| list | where | what holds it |
|---|---|---|
| Functions and operators, by the kinds of their coerced arguments | `sql::dialect::signatures` | `sweep.py` fails unless each count of arguments and each named kind is seen to agree with a reference on stored edge values |
| Casts, by kinds | `sql::dialect::cast_list` | `sweep.py` fails unless each pair is seen to agree with its line of `sweep_casts.txt` |
| The kinds that can be compared | `sql::dialect::cast_list` | The sweep of operators. A text beside another kind is a listed cast |
| Syntax and the names of types, by the variants of the parser's enums | `sql::dialect::forms` | Each line has a statement. A unit test finds the line's forms in it, and `sweep.py` compares its answer |
| The analyser's and the optimiser's rules | `sql::dialect::rules` | The random statements |

The lists are checked after coercion. So `left(12345, 2)`, which PostgreSQL refuses, is still answered: it is a listed cast and a listed function.

## What c796b1d answered and is now refused

| | why |
|---|---|
| `cast_to_type`, `try_cast_to_type` | They bypass our casts, and so cut fractions off |
| `arrow_field`, `arrow_metadata`, `with_metadata`, `union_extract`, `union_tag`, `input_file_name`, `file_row_index` | No reference can be written |
| `lcm` of decimals; `range` of dates outside `FROM`; `regexp_instr` with a group's number; `date_bin` of a time of day with an origin | Each was shown wrong, and is rare |
| Formats after a number in `to_timestamp` and its like; `to_date` of a fraction; `to_unixtime` of a number; a zone applied to a number; a list as a pattern | The argument was ignored, or meant nothing |
| A cast of a single value to a list, and of an integer to bytes or to a time of day | It wrapped the value, or gave its bits |
| `ifnull(n, 'text')` of a number and a text that is none | It is `coalesce` now |
| `count(DISTINCT *)`, and `max(*)` and its like | The star was the constant 1 |
| `1 << 40`, an exact power of a decimal beyond 15 digits, `unnest` and a lone subscript of a list of lists | [They differed from PostgreSQL](bugs/fixed/N-four-types-differ-from-postgresql.md) |
| A date compared with a number, `BIGINT UNSIGNED`, a negative scale, casts of a struct's fields that Arrow gets wrong, and sizes, types and names that were ignored | [They were misread](bugs/fixed/N-syntax-and-types-are-misread.md) |
| A text column beside a number in `CASE` or `UNION` | [The numbers became texts](bugs/fixed/N-numbers-become-texts-in-a-case.md). PostgreSQL refuses it too |
| A recursion that starts with a decimal of under ten places, and goes on with more | [Each value was rounded](bugs/fixed/N-a-rounded-decimal-changes-its-type.md) |
| `'…' -> list`, of a quoted literal | PostgreSQL takes the literal for a map |
| `INT2 UNSIGNED`, `INT4 UNSIGNED`, `CHAR(n OCTETS)`, and a parameter such as `$1` in a part that is never run | They are rare, and have no reference |

Of the statements of the sweep that c796b1d answered as PostgreSQL does, only `lcm` of decimals is now refused.
One of our own tests compared `regexp_instr` with a group's number against DataFusion alone. It now leaves that argument out.

Of 15,000 random statements over stored files, with maps carried through subqueries, reused names, `OFFSET` alone and windows over sorted subqueries, none differed from DuckDB's answer.
Two ran out of time on a busy machine. We repeated one, a window of very many partitions, and c796b1d ran out of time on it too. Its nested statements are now `nested.py`, which the tests run.

Three leads were no bugs, or no longer: `ORDER BY x OR NULL` over a sorted subquery, `from_unixtime` in a zone, and `f(x) AS x` beside `unnest` agree with PostgreSQL.
A sum of intervals reaches pandas as a `DateOffset`, because Arrow's only type with months and days does.

## A hundred thousand nested statements

All were new seeds, with DuckDB as the reference. None got a wrong answer, and none a 400.

| build | nodes | seeds | statements | agreed | skipped |
|---|---|---|--:|--:|--:|
| 79a50df0 | one alone, and one that shuffles | 580101 to 580103 | 40,000 | 39,916 | 83 |
| The lists of syntax and types, in three drafts | one alone, by `nested.py` | from 580104, 580105, 580106 and 580107 million | 69,000 | 68,848 | 152 |

Of the first 40,000, a fifth were flat or over 125,000 rows. One of those, two windows over 64,000 spans, ran out of its 25 s on a very busy machine. A statement is skipped if DuckDB fails on it or gives over 20,000 rows.
They were not put to PostgreSQL, nor to our plan without its optional rules.

The sweep of every form then compared 229,941 statements with PostgreSQL. The only differences were those that `docs/interface.md` lists.

## Against PostgreSQL, and without the optional rules

These ran after 831e09a, on new seeds, on drafts of ce28d358.

| generator | from seed | statements | what did not agree |
|---|--:|--:|---|
| `nested_postgres.py` | 592, 593 and 595 million | 46,000 | Two got a 400 for [a cast that was copied across a join](bugs/fixed/N-more-everyday-statements-are-refused.md), which is fixed. About 0.6% were skipped |
| `postgres_random.py` | 594 million | 60,000 | Two [fail unnamed](bugs/N-rare-statements-fail-unnamed.md#still-open), as on c796b1d. In five, PostgreSQL 15 does not make NULL of a key of `ROLLUP` or `CUBE` that it has folded or rewritten, and we follow the standard. One had an answer over the limit of size. The run was stopped while it cut that down, so it gave no tally, and may have had failures of further kinds |
| `nested_postgres.py`, on a build without the rules that move filters, limits, projections and look-ups, or reorder joins | 591 million | 3,600 | One lost a subquery's order, which it keeps with those rules. So `push_down_limit` is not optional |

After 08b98cd, 146,069 more were each put to PostgreSQL and to two of our plans: the usual one, and one without the optional rules. A patch that is not kept left those out:
`optimize_unions`, `eliminate_filter`, `eliminate_cross_join`, `eliminate_outer_join`, `push_down_filter`, `single_distinct_aggregation_to_group_by`, `look_up_at_scans` and `optimize_projections`. The physical rules were the same in both.

| build | generator | from seed | statements | all three agreed | PostgreSQL failed, or too many rows | refused by name in either plan | other |
|---|---|--:|--:|--:|--:|--:|--:|
| 08b98cd, without `eliminate_limit` too | `nested_postgres.py` | 601 million | 16,355 | 16,258 | 97 | 0 | 0 |
| The same | `postgres_random.py` | 602 million | 27,618 | 25,391 | 1,489 | 59 | 679 |
| A draft of [the fix of floats beside decimals](bugs/fixed/N-a-case-narrows-its-results.md#everywhere-else) | `nested_postgres.py` | 603 million | 37,381 | 37,106 | 275 | 0 | 0 |
| The same | `postgres_random.py` | 604 million | 64,715 | 61,017 | 3,558 | 137 | 3 |

The 679 have `LIMIT 0`, on which the second plan failed. So `eliminate_limit` is not optional either. In the three, PostgreSQL 15 does not make NULL of a key of `ROLLUP` that it has folded, and both our plans follow the standard.

## What the dropped rules cost

The fastest of ten runs, in milliseconds, on 625,000 records. The machine was very busy, so only a factor of two means anything.

| | c796b1d | after |
|---|--:|--:|
| Errors by service | 7 | 4 |
| Levels by the minute | 38 | 20 |
| The slowest operations | 174 | 132 |
| The newest lines with a word | 4 | 4 |
| An attribute of the spans that are joined to errors | 23 | 16 |
| The ten slowest traces | 103 | 84 |
| `DISTINCT … LIMIT 10` | 33 | 37 |
| One regular expression, written twice | 127 | 157 |
| A window under a `LIMIT` | 135 | 147 |
| Two members of JSON | 24 | 39 |

A `DISTINCT` or a window under a `LIMIT` now reads all its rows, which will show on more data.

## What is not closed

- **Types.** `arrow_cast` can name any of Arrow's, and is Arrow's own cast.
- A line that says `any` or `list` is compared for some kinds of value, and not for all. A form of syntax is compared in one statement, and in whichever others the sweep and the generators have.
- `SHOW`, `DESCRIBE` and `EXPLAIN` give DataFusion's own text.
- The engine's own fuzzer still takes our dialect, without our optimiser and scans, for the reference of the constructs that the dialect corrects. PostgreSQL is asked about each, and the tests fail if it is not installed.

## Whether the changed tests are as strict as at c796b1d

A second engineer judged them. Those with `needs_frugal_plan()`, `overflow.slt` and the test of attempts are ([SQ1](bugs/fixed/SQ1-a-subquery-beside-attributes-is-dropped.md#review), [SQ7](bugs/fixed/SQ7-results-have-other-types.md#review), [SQ12](bugs/fixed/SQ12-a-distinct-count-does-not-spill.md#review)).

- `honest.rs` lost only the argument that is now refused. `refusals.slt` now checks that refusal.
- `fuzz_sql` had come to accept any refusal by the lists, and our own dialect as the reference for five more functions and for casts of lists and bytes. Both allowances are gone.
  It now names the three refusals that its cases meet, all from the table above, and for `from_unixtime` and a list as text it asks DataFusion alone for their equivalents. That showed that `NULL @> list` had been refused by mistake.
  On new seeds it reports other corrections of the dialect as differences, such as a time as text.
- `sql_that_multiplies_as_it_is_planned_ends_alone` made its huge NULL by `BIGINT[1000000000]`, whose size is now ignored as in PostgreSQL. It makes the same type by `arrow_cast`.

A third engineer judged those two. The hostile case is as strict: it makes the same type, and must end as too large. `fuzz_sql` is as strict as at c796b1d, but for the three refusals that it names:
its two restated forms must still equal what DataFusion alone answers, in rows and types.

## Every refusal, and what to write instead

| not supported | instead |
|---|---|
| `SIMILAR TO` | `LIKE`, or `~` with a regular expression |
| `TABLESAMPLE`, `PREWHERE`, `WITH ROLLUP`, `CONNECT BY`, `SETTINGS` and other dialects' clauses | `WHERE random() < 0.01`, `WHERE`, `GROUP BY ROLLUP (...)`, `WITH RECURSIVE` |
| A subquery in the `ON` of an outer join that refers to both sides; an aggregate in a subquery of outer columns alone | a join |
| `random()` in a correlated `IN` or scalar subquery that lies within another correlated subquery, or in a recursion | `EXISTS`, or a join |
| `NATURAL` over unnamed outputs of one function, such as `max(a)` and `max(b)` | an alias for each |
| `DISTINCT` in a statistic such as `corr`, in a window or under `ROLLUP` | `SELECT DISTINCT` in a subquery |
| `AT TIME ZONE '+09:00'`, whose sign PostgreSQL reverses | `AT TIME ZONE 'Asia/Tokyo'` or `AT TIME ZONE INTERVAL '+09:00'` |
| `INTERVAL '1.5' HOUR`, which PostgreSQL cuts down to an hour | `INTERVAL '1.5 hours'` |
| A `CHAR(n)` beside a text that ends in a space, unless that is a literal to compare it with. Showing one that needs padding, once `CASE`, `coalesce` or `UNION` has mixed it with other texts, unless those are literals that it differs from. One in a struct, and a cast to `CHAR(n)[]` | `TEXT`, with `rtrim` or `rpad` |
| A shift or `to_hex` whose result depends on whether a literal, or a value of unknown origin, is an `INT` or a `BIGINT`, as `1 << 40` does | `CAST(1 AS BIGINT) << 40` |
| A power of a decimal with over 15 significant digits before its point, if it is constant, is cast to an integer or a decimal, or stands before `%` | a power of a `DOUBLE`, or a product of decimals |
| `unnest(x)` and `x[1]` of a list of lists; `x[2:3][1]` | `unnest(flatten(x))`, `x[1][2]` or `array_element(x, 1)`; `(x[2:3])[1]` |
| A text beside a number among the results of a `CASE` or in a column of a `UNION`, unless it is a quoted literal | a cast of one or the other |
| `x ~ a \|\| b` outside a condition, where PostgreSQL joins `b` to the result of the test | `x ~ (a \|\| b)` |
| `NULLS FIRST` or `NULLS LAST` in `array_agg(DISTINCT …)` of lists or structs, unless it is the default | `SELECT DISTINCT` in a subquery |
| `unnest` among the outputs of `DISTINCT ON` | `unnest` in a query around it |
| One subquery in `GROUP BY` and another in `ORDER BY` | Select the sort key too, and sort by its alias |
| `count(DISTINCT *)`, and a star in any function but `count` | `count(DISTINCT t.*)`, or the columns' names |
| In a template of `to_timestamp` or `to_date`: ISO weeks, eras, `TZ`, and `T` before `HH24` without quotes. `to_char` of an interval with `%` | `'YYYY-MM-DD"T"HH24:MI:SS TZH:TZM'`; `'HH24:MI:SS'` |
| `FETCH FIRST` with `TIES` or `PERCENT`; `percentile_disc` | a filter on `rank()` or `cume_dist()`; `percentile_cont` |
| A recursion that names itself only in a subquery, starts a column with an integer and goes on with fractions (or with a decimal, and goes on with more places), or has a `LIMIT` | a join; `CAST(0 AS DOUBLE)`; a `LIMIT` on the query that reads it |
