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
`var_pop(DISTINCT ...)` is refused in a window and under `ROLLUP`, as the other statistics are. Each of `percentile_cont`, `var_pop`, `stddev_pop` and `corr` keeps an accumulator for each group, which is slower for very many groups. A cast of a float to a decimal goes through text.

## Review
A second engineer found the grouped `corr` and the `nullif`, and fixed the last four rows of the table. Nobody else has tried to break those fixes.
A form that was both written by hand and in the catalog had come under the catalog's rule, by which any 400 passes. It is held to the stricter one again.
