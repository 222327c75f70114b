# N: Rare syntax, types and comparisons are misread

- **State:** fixed
- **Found by:** a developer, while writing a reference for each form
- **Test:** `sql::scripts::unlisted`, and the parts `syntax` and `listed_casts` of `sweep.py`. The answers below were seen on the server of 79a50df0.

## How it showed
| | was | now |
|---|---|---|
| `CAST(time AS DATE) = 2026-08-01` | compared with day 2017 | a 400 |
| `FROM logs` alone | rows without columns | all the columns |
| `5.0::timestamp`, `5::int::timestamp`, `TRY_CAST(5 AS TIMESTAMP)` | nanoseconds, though `5::timestamp` is seconds | seconds |
| `0x10` | one byte | 16 |
| `1e3::text`, `concat(1.50)` | `1000.0`, `1.5` | `1000`, `1.50` |
| `"factorial"(5) / 7`, `list_length(x) / 2` | other types than without the quotes, or than `array_length` | the same |
| `NUMERIC(5, -1)`, `BIGINT UNSIGNED`, a struct's float as `INT` | cut off, divided as a decimal, cut off | a 400 |
| `STRING(2)`, `t (a INT)`, `unnest(x) FILTER (…)`, `range(stop => 2)` | the size, type, filter or name was ignored | a 400 |

## Cause
Only functions and casts had closed lists. Syntax, types and comparisons were DataFusion's, less what we knew to be wrong, and the casts that PostgreSQL lacks had no reference.

## Fix
Each has [a closed list](../../sql-lists.md) now, and each line of those has a reference.

## Cost
The refusals above.

## Review
A second engineer ran the SQL of 740 random searches, and 4,321 statements that Ibis wrote in three dialects. Only the changes above, shifts and powers showed.
One that c796b1d answered usefully is now an overflow: `CAST(avg(CAST(time AS BIGINT)) AS TIMESTAMP)`. `to_timestamp(avg(extract(epoch FROM time)))` gives the mean time.
