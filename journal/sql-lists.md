# Closed lists for SQL

We promise PostgreSQL's answer, or a 400 that names the construct. Up to c796b1d we accepted all of DataFusion and corrected a list of known faults, so each new reader found another.
A sweep of 14,882 accepted forms found 624 that differed from PostgreSQL, and 4,725 with no reference at all.

## The decision

What is not listed does not run.

| list | where | what holds it |
|---|---|---|
| Functions and operators, by the kinds of their coerced arguments | `sql::dialect::signatures` | `sweep.py` fails unless each count of arguments and each named kind is seen to agree with a reference on stored edge values |
| Casts, by kinds | `sql::dialect::cast_list` | `sweep.py` compares those that PostgreSQL has |
| The optimiser's rules | `sql::dialect::rules` | The random statements |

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

Of the statements of the sweep that c796b1d answered as PostgreSQL does, only `lcm` of decimals is now refused.
One of our own tests compared `regexp_instr` with a group's number against DataFusion alone. It now leaves that argument out.

Of 15,000 random statements over stored files, with maps carried through subqueries, reused names, `OFFSET` alone and windows over sorted subqueries, none differed from DuckDB's answer.
Two ran out of time on a busy machine. We repeated one, a window of very many partitions, and c796b1d ran out of time on it too. That generator is not yet part of the tests.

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

- **The syntax.** It is still the generic dialect, less the clauses that we refuse. That list is complete for the parser's structs, but not for its expressions.
- **Types.** `arrow_cast` can name any of Arrow's, and is Arrow's own cast.
- **Comparisons** of two kinds go by DataFusion's coercion, though only by listed casts.
- A line that says `any` or `list` is compared for some kinds of value, and not for all. The casts that PostgreSQL lacks, such as that of a time to nanoseconds, have no reference.
- The engine's own fuzzer still takes our dialect, without our optimiser and scans, for the reference of the constructs that the dialect corrects. PostgreSQL is asked about each, and the tests fail if it is not installed.

## Whether the changed tests are as strict as at c796b1d

A second engineer judged them. Those with `needs_frugal_plan()`, `overflow.slt` and the test of attempts are ([SQ1](bugs/SQ1-a-subquery-beside-attributes-is-dropped.md#review), [SQ7](bugs/SQ7-results-have-other-types.md#review), [SQ12](bugs/SQ12-a-distinct-count-does-not-spill.md#review)).

- `honest.rs` lost only the argument that is now refused. `refusals.slt` now checks that refusal.
- **`fuzz_sql` is less strict.** With `round`, `factorial`, `from_unixtime`, `nvl`, `ifnull` or a cast of lists or bytes, a statement need only agree with our own dialect. That still tests the optimiser and the scans, but only the sweep tests those functions.
  It also accepts any refusal by the lists, so it would not notice a line that is missing from them.
