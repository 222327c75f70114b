# N: Functions and casts differ from PostgreSQL on edge values

- **State:** partly fixed
- **Test:** `sql::scripts::functions`, `sql::expressions_and_queries_agree_with_postgresql_or_are_refused_by_name`; open: `sql::scripts::known_issue_a_statistic_of_an_infinity_may_not_be_nan`, `sql::scripts::known_issue_a_list_contains_one_that_is_null`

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

## Cause
We compared only the forms that we had thought of. These came from PostgreSQL's catalog, from DataFusion's reports, and from putting the queries of DataFusion's own tests to PostgreSQL.

## Fix
Each is corrected in `sql::dialect`. The test now takes its forms from `pg_proc` and `pg_operator` too, so no function, operator or cast that both have is forgotten.

## Cost
`percentile_cont` keeps an accumulator for each group, which is slower for very many groups. A cast of a float to a decimal goes through text.

## Still open
Where their input has an infinity or NaN, `stddev_pop`, `corr`, `regr_sxy` and their like can give 0, an infinity or NULL where PostgreSQL gives NaN, and `regr_avgx` NaN for an infinity.
We tried restating them in terms of each other, which cured some cases and spoilt others. They need accumulators of our own. The comparison with PostgreSQL gives these functions only finite values.

`list @> NULL` is true, and `array_has_any(list, NULL)` false, where both should be NULL, if no row of the batch has an item on the right. DataFusion has a shortcut for that case. It was found last, and no fix has been tried:
a `CASE` on both lists, as `calls::null_flags` has, should do.
