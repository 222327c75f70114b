# Right answers from SQL

## The problem

With three logs and one span, `level = 'FATAL' OR trace_id NOT IN (SELECT trace_id FROM spans)` gave two rows where SQL says one.
`EXCEPT ALL` miscounted, `SIMILAR TO` was read as a regular expression, and `TABLESAMPLE` was ignored. Our fuzzer had seen none of
this, because its reference was DataFusion, and the mistakes were DataFusion's.

## A second opinion

`differential.py` stores 24 logs and 24 spans in a real node and in DuckDB, with NULLs in every column that can have them. It puts the
same random query to both, and cuts a failing one down to a line or two. Queries are typed trees of joins, subqueries, set operations,
groupings and windows, ordered so that the answer does not depend on the plan.

Of the first 2,000 on commit 52141bb, 11 had wrong answers. About 170 more failed with a message about DataFusion's insides. Each round of
fixes uncovered the next:

| class | example | cure |
|---|---|---|
| Clauses that are parsed and dropped | `PREWHERE level = 'ERROR'` returns every row | Refused. The check takes each syntax struct apart without `..`, so a new clause does not compile |
| Two-valued identities | `a IN (1, 2) AND a IN (3, 4)` becomes false when `a` is NULL; `-a & a` becomes 0; `~ '.*'` becomes `IS NOT NULL` | The simplifier cannot see inside the operands of those operators |
| Subqueries | `IN` is never NULL under `OR`; a condition is pulled past `LIMIT`, a window or `count(*)` | Our own decorrelation, for a closed list of shapes |
| Copies in set operations | `EXCEPT ALL` drops all copies of a row | Join on `row_number()` too |
| Filters moved too far | `HAVING count(*) = NULL` keeps its row; `WHERE` runs before `DISTINCT ON` | The rule skips those plans |
| NULL equal to NULL | One `IS NOT DISTINCT FROM` spreads to the other keys and joins | Likewise |
| Sorts left out | A constant from the right of a `LEFT JOIN` is not sorted; `ORDER BY ... LIMIT` loses its limit with its sort | An operator that forgets equivalences; the limit gets its own operator |
| `USING` | After a `FULL JOIN`, the key is the left table's and may be NULL | Refused, where the key is named without a table |
| Nullability | `(SELECT service ... WHERE false) IS NULL` is false | Scalar subqueries are declared nullable |

## Where it stands

Of the 100,000 queries from seed 1,000,000, 90,630 agree and none is wrong. 8,728 are refused by name, most of them correlated subqueries
with a `LIMIT` or a window inside, and DuckDB refuses 638. An earlier run of these seeds found two wrong answers, which are fixed:
`a = 1 AND 1 = a` was false, and `-0.0 IN (0.0)` too. So each further 100,000 may well find another.

Four of them failed with a 400 in DataFusion's own words:

| seeds | | cure |
|---|---|---|
| 1025087, 1039112 | `concat` dropped every argument, when all simplified to NULL | The simplifier cannot see them |
| 1018114 | A rule that makes up columns mixed up two names, in `CUBE` of a column and a cast of it | A plan that fails is optimised again without any such rule |
| 1073512 | `CUBE` of one column under two names | Refused by name |

A later 100,000, from seed 2,000,000, had overflows among them. 90,169 agree, 8,612 are refused by name, and DuckDB refuses 640. 483 overflow in both, and 94 only here, where
DuckDB does not work the value out. Two failed, and are fixed. We then ran 40,000 again, with both among them, and none failed.

| seed | | cure |
|---|---|---|
| 2043277 | **A wrong order.** In `SELECT b AS a, a AS c ... ORDER BY a`, DataFusion can sort by `c` | The output goes by another name meanwhile (`dialect/names`) |
| 2016543 | A reference to an outer query, from a subquery inside `LATERAL`, was left in the plan | Any that is left is refused by name |

## Overflow

DataFusion's integers wrap around: `9223372036854775807 + 1` was negative. We had documented that, but it is a wrong answer, and an easy one to
meet. At 400,000 spans a second of 50 ms each, `sum(duration_ns)` passes 2⁶³ in six days.

| | |
|---|---|
| Widen results, as DuckDB does for sums | Changes the type of every sum for Flight SQL's clients |
| DataFusion's own `fail_on_overflow` | It is on the physical operator only. Constants have been folded by then |
| Check every addition of a sum | Whether it fails would depend on the order of the rows, and so on the cache and on the nodes |
| **Checked functions in place of `+`, `-` and `*`; sums in 128 bits, checked at the end** | A partial sum takes 16 bytes and not 8 |

`sum` and `avg` of durations, and sums of wide decimals, had the same fault. A tenth of the random queries now have literals near 2⁶³, and two of the
first 1,500 were answered wrongly before the cure. Where DuckDB overflows and we do not, since we never needed the value, we must agree with DuckDB in 128 bits.

## Options

| | for | against |
|---|---|---|
| Fork DataFusion | Each fix is where the bug is | Five crates to carry through every upgrade, and a fix for each case, not each class |
| Refuse every construct that was ever wrong | Least code | That is `IN`, `OR`, `HAVING` and `ORDER BY` |
| Check DataFusion's decorrelation against a list of safe shapes | Keeps its rules | Needs a rewrite for `NOT IN` anyway, whose outer references its rules can capture by name. `IN` in a `SELECT` list stays an error |
| General unnesting, by joining the outer values in (Neumann and Kemper) | Refuses nothing | Reads the outer table twice, which here is the cost of the query |
| **Correct the plan from outside** | About 1,300 lines in `sql/src/dialect`, none of which depends on a bug staying | Some rewrites are lost: `a = 1 OR a = 2` is not merged into a list, and no sort is saved across a join |

## Wrong guesses

- That hiding `IN` lists from the simplifier would be enough. It makes new ones out of `OR`, and `OR`s out of `CASE`.
- That it could be wrapped as a rule. It renames aggregates while the operands are hidden, so we call it on expressions.
- That the logical optimiser held all the bugs. Four classes were in the physical one, and showed once in 10,000 queries.
- That `USING` could be refused in all `RIGHT` and `FULL` joins. Our own tests use it there, rightly, without naming the key.

`SELECT INTERVAL INTERVAL ...` overflowed the stack because the parser recurses there without its own check. That now ends only a
[worker process](sql-workers.md), and a test repeats every keyword 4,000 times in five places.

## PostgreSQL as a reference

DuckDB's generator has no lists, decimals, time zones or intervals, and most wrong answers that were found later lay there ([W3](bugs/fixed/W03-sql-times-and-intervals.md),
[W9](bugs/fixed/W09-sql-misread.md)). `postgres.py` starts a real PostgreSQL. It puts some 200 forms of expression to both, over edge values, once as constants and once as
columns, and some 90 whole queries, each also by the plan for little memory. It found [one more class](bugs/fixed/N-equal-scalar-subqueries.md) by itself.

With 400 choices of values for each form, 48,177 of 49,303 statements agree and none is wrong. PostgreSQL refuses 650, and 476 are refused by name, 472 of them for a zone that is an
offset in text. Of 24,000 random queries from seed 5,000,000, one in 11 also by the plan for little memory, none differs from DuckDB's answer, and 2,015 are refused by name.

Some types still differ from PostgreSQL's, and [the reference](../docs/sql.md#differences-from-postgresql) lists them. The one that shows most is that a sum of `BIGINT`s has 64 bits, as the reference has always said of its overflow, where PostgreSQL's is a `NUMERIC`.
So over 1 and 2, `sum(x) / count(*)` was 1, and there 1.5, until [it was made to divide as a decimal](dividing-sums.md).

## Every type on every plan

`postgres_random.py` gives the generator intervals, dates, zones, decimals, lists, NaN and `-0`, with PostgreSQL for its reference. Correlated subqueries are now answered by the general unnesting that the table above
turned down, but only where their conditions cannot be pulled up. With the hidden flag `--always-spill`, batches have four rows and each operator is refused memory once.

| plan | against DuckDB, from seed | against PostgreSQL, from seed | wrong |
|---|--:|--:|--:|
| As it comes, and one in 23 for little memory too | 20,000 from 7,000,000 | 20,000 from 8,000,000 | 0 |
| Each for little memory too | 1,500 from 7,500,000 | 1,500 from 8,500,000 | 0 |
| Spills forced, every other one by both plans | 1,200 from 7,600,000 | 1,600 from 8,600,000 | 4 |
| On three nodes, which shuffle about a quarter | 2,000 from 7,700,000 | 2,400 from 8,700,000 | 0 |

That is 50,200, and not the 100,000 on each plan that we meant to run. Those of the four that we cut down were [one bug](bugs/fixed/N-a-long-subquery-loses-its-order.md), which was fixed after this run.
On one more, seed 8007083, the two differ and we follow the standard: in a `ROLLUP`'s total, PostgreSQL 15 does not make NULL of a key that it has folded into a constant.

| | | share |
|---|--:|--:|
| Agree | 48,246 | 96.1% |
| The reference refuses it | 1,558 | 3.1% |
| An overflow, in both or only here | 166 | 0.33% |
| Refused: a subquery in an outer join's `ON` that refers to both sides | 73 | 0.15% |
| Refused: an aggregate that cannot slide over a window | 49 | 0.10% |
| Refused: a `LIMIT` or window that two nested subqueries depend on | 30 | 0.06% |
| Refused: aggregates with conflicting orders | 19 | 0.04% |
| Refused: an ambiguous name, or an aggregate of outer columns alone | 11 | 0.02% |
| Made to spill with nothing to spill | 36 | 0.07% |
| [A 400 that names nothing](bugs/N-rare-statements-fail-unnamed.md) | 7 | 0.01% |
| Differ, as above | 5 | 0.01% |

`postgres_catalog.py` makes a form of each function, aggregate, operator and cast in PostgreSQL's catalog whose name we have too. With 200 choices of values, 55,134 of 63,969 statements agree. PostgreSQL refuses 5,637,
2,933 have signatures that we lack, 261 are refused by name, and 4 are [wrong](bugs/fixed/N-functions-at-the-edges.md).

We also searched DataFusion's reports of wrong results, tried some 130 statements modelled on them, and put 9,081 queries of its own tests to Stratum, to commit e3ae1b8 and to PostgreSQL. That found
[a missing sort](bugs/fixed/N-a-sort-by-time-of-day-is-left-out.md), [ignored `DISTINCT`s](bugs/fixed/N-distinct-is-ignored.md), [guards that do not guard](bugs/fixed/N-a-guard-does-not-guard.md) and an inexact `percentile_cont`.

## A hundred thousand, twice

Both runs used the generators and judges of `make fuzz-sql`, on nodes over a folder. The first was on a build with the fixes of [filters](bugs/fixed/N-a-filter-tests-a-namesake.md) and [orders](bugs/fixed/N-an-order-is-taken-for-an-argument.md).
It found four wrong answers, all from [one bug](bugs/fixed/N-a-bare-key-is-misread.md). The second was on a build with that fixed, and found none.

| plan | first run: against DuckDB; PostgreSQL | second run |
|---|--:|--:|
| As it comes, and one in 23 for little memory too | 47,000 each, from 12,000,000; 13,000,000 | 49,000 each, from 14,000,000; 15,000,000 |
| Spills forced, every other one by both plans | 1,500 each, from 12,600,000; 13,600,000 | 500 each, from 14,600,000; 15,600,000 |
| On three nodes, which shuffled 29% | 1,500 each, from 12,700,000; 13,700,000 | 500 each, from 14,700,000; 15,700,000 |

| | first | second | share of the second |
|---|--:|--:|--:|
| Agree | 96,415 | 96,322 | 96.3% |
| The reference refuses it | 2,882 | 2,965 | 3.0% |
| An overflow, in both or only here | 304 | 317 | 0.32% |
| Refused: a subquery in an outer join's `ON` that refers to both sides | 148 | 170 | 0.17% |
| Refused: an aggregate that cannot slide over a window | 91 | 86 | 0.09% |
| Refused: a `LIMIT` or window that two nested subqueries depend on | 56 | 61 | 0.06% |
| Refused: aggregates with conflicting orders | 40 | 37 | 0.04% |
| Refused: one name for two expressions, or an ambiguous name | 15 | 21 | 0.02% |
| Refused: a reference to an outer query, an aggregate of outer columns alone, or too deep a nest | 9 | 3 | 0.003% |
| Made to spill with nothing to spill | 35 | 15 | 0.015% |
| [A 400 that names nothing](bugs/N-rare-statements-fail-unnamed.md), still open: seeds 12045430; 15030212 and 15030252 | 1 | 2 | 0.002% |
| Differs from PostgreSQL 15 as seed 8007083 does, and follows the standard: 15047420 | 0 | 1 | 0.001% |
| **Wrong** | **4** | **0** | |

Of those that agree, 42% have no rows. A run of 21,800 on the build before the first had found no wrong answer. So a further run may well find another.

One change came after the second run: the refusal of a bare key in a deeper subquery. With it, of 5,000 more against each reference, from 16,000,000 and 17,000,000, none was wrong or failed unnamed.

We put the 337 statements that the first run's plain nodes refused by name to commit e3ae1b8. It answered three rightly: 12026832, 12045625 and 13010303. Each has a construct that it could not run either,
in a place that cannot affect the answer, such as a sort key after all the keys of `GROUP BY`.

## A hundred thousand, with names resolved

After [names were resolved before planning](bugs/fixed/N-a-bare-key-is-misread.md), 108,000 more were put to single nodes, one in 23 for little memory too: 45,000 against DuckDB from seed 31,000,000, and 63,000 against PostgreSQL from 32,000,000.
The first 72,000 ran on the rewrite, and the others on a build with most of [its review's fixes](bugs/fixed/N-a-sort-key-takes-an-output-for-an-input.md#review). Neither had [the fix of `EXCEPT`](bugs/fixed/N-except-keeps-the-left-type.md), which another generator called for.

| | | share |
|---|--:|--:|
| Agree | 103,820 | 96.1% |
| The reference refuses it | 3,525 | 3.3% |
| An overflow, in both or only here | 291 | 0.27% |
| Refused: a subquery in an outer join's `ON` that refers to both sides | 163 | 0.15% |
| Refused: an aggregate that cannot slide over a window | 94 | 0.09% |
| Refused: a `LIMIT` or window that two nested subqueries depend on | 60 | 0.06% |
| Refused: aggregates with conflicting orders | 30 | 0.03% |
| Refused: one name for two expressions, or too deep a nest | 15 | 0.01% |
| [A 400 that names nothing](bugs/N-rare-statements-fail-unnamed.md), still open: seeds 31011061 and 32031638 | 2 | 0.002% |
| **Wrong** | **0** | |

So 362, or 0.34%, were refused by name.

## Not covered

Functions that PostgreSQL lacks are compared only with DataFusion itself, and the generators make no structs or maps. Statistics get no huge integers. Arithmetic in the arguments of `range` and
`generate_series` is refused unless it plainly fits, since DataFusion folds those before we see them.
