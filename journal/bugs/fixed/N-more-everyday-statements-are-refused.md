# N: More everyday statements get a 400 in DataFusion's words

- **State:** fixed
- **Found by:** a tester of 831e09a, and a developer, who put statements to 831e09a and to PostgreSQL
- **Test:** `sql::scripts::everyday_forms`, which was seen to fail on the server of 831e09a

## How it showed
| | cause | fix |
|---|---|---|
| `SELECT DISTINCT lower(host) … ORDER BY lower(host)` | The key was planned without its inputs | It becomes a position |
| `LIKE … ESCAPE '/'` or `ESCAPE ''`, as SQLAlchemy and Hibernate write | Only the backslash was known | The pattern is rewritten (`like_patterns`) |
| A set operation whose right side has one of the left's names in another place | The planner gives a computed output the left's name | It is planned again, with such outputs called after their text |
| `-(a - b)` of times | A difference is no interval to the planner | It is planned again, with a cast |
| `a JOIN b ON a.k = b.k WHERE b.k::int > 0` failed on a text of `a` without a partner (seed 592001832 of `nested_postgres.py`) | The filter was copied to the other side | It stays above the join (`samples`). In an `ON`, it holds back the join's other filters too |
| `bool_or` and `bool_and` in a sliding frame | DataFusion cannot subtract from them | They slide as our sums of floats do |
| `(duration_ns / 1e9 \|\| ' seconds')::interval` of under 100 µs | The float's text has an exponent | That is read |
| `CROSS JOIN LATERAL unnest(…)` | It was taken for a table function | It is `unnest` without that word |
| `generate_series` with a quoted bound or step, or from `current_date - 6`; `TIMESTAMP 'epoch'` | The literals had no type | They get one |

## Cause
Each has its own, in the table.

## Fix
So has each fix. All are in `sql::dialect`.

## Review
A second engineer tried 25 series, seven lateral `unnest`s, 600 random patterns with `ESCAPE` and 3,000 random unions. Only the unions showed a fault, [an old one](N-a-union-of-three-swaps-columns.md).
