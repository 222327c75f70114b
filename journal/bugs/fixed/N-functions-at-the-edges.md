# N: Functions and casts differ from PostgreSQL on edge values

- **State:** fixed
- **Test:** `sql::scripts::functions`, `sql::expressions_and_queries_agree_with_postgresql_or_are_refused_by_name`, `sql::scripts::statistics`, `sql::scripts::null_lists`

## How it showed
| | gave | for |
|---|---|---|
| `percentile_cont(0.3)` of 10, 20, ... 50 | 21.99999 | 22 |
| `lead(n, 1, 0.5)` of integers; `lag(n, NULL)` | 0; `n` | 0.5; NULL |
| `1.005::numeric(4, 2)` | 1.00 | 1.01 |
| A decimal 0 `<` a float 10⁻²⁰ | false | true |
| A subquery's float 2.5, cast to an integer | 3 | 2 |
| `power(1, log(1, x))`; `a XOR a` of NULL | `x`; 0 | 1; NULL |
| `regr_r2` of a level line | NULL | 1 |
| `to_hex` of the `INT` -1; `regexp_like` with NULL for flags | 16 digits; false | 8 digits; NULL |
| The `REAL`s 1 and -∞ as text | `1.0` and `-inf` | `1` and `-Infinity` |
| A column of times of day, plus an interval | a 500 | the sum |
| `list @> NULL`; `array_has_any(list, NULL)` | true; false | NULL |
| `stddev_pop`, `corr` or `regr_sxy` of an infinity; its `regr_avgx` | 0, an infinity or NULL; NaN | NaN; the infinity |
| `corr` of seconds since 1970 and a counter, under `GROUP BY` | 0.04, NULL or NaN | 1 |
| `nullif(timestamp, time) AT TIME ZONE 'Asia/Tokyo'` | nine hours later | nine hours earlier |

## Cause
We compared only the forms that we had thought of. These came from PostgreSQL's catalog, from DataFusion's reports, and from putting the queries of DataFusion's own tests to PostgreSQL.

## Fix
Each is corrected in `sql::dialect`. The test now takes its forms from `pg_proc` and `pg_operator` too, so no function, operator or cast that both have is forgotten.
`var_pop`, `stddev_pop`, `corr`, the covariances and the regressions share one accumulator of our own (`statistics`), and the comparison gives them infinities too.

## Cost
Each of `percentile_cont`, `var_pop`, `stddev_pop` and `corr` keeps an accumulator for each group, which is slower for very many groups. A cast of a float to a decimal goes through text.

## Review
A second engineer found the grouped `corr` and the `nullif`, and fixed the last four rows of the table.
A form that was both written by hand and in the catalog had come under the catalog's rule, by which any 400 passes. It is held to the stricter one again.

A third saw the tests of those rows fail at 62a37f9, and found that the changes to the comparison with PostgreSQL only add cases and tighten rules. That engineer then put 168 statements of 16 statistics to PostgreSQL and to
one node, to one that always spills and to three that shuffle: grouped, filtered, distinct, in seven kinds of window, and with NULLs, infinities and no rows. Two faults came with the new accumulator, and are fixed.
It [took an `ORDER BY` for an argument](N-an-order-is-taken-for-an-argument.md), and `var_pop(DISTINCT ...)` had become a refusal in a window and under `ROLLUP`. The text of a `REAL` was found and fixed then too.
