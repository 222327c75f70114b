# N: SQL's functions of floats and casts of text are off on everyday values

- **State:** fixed
- **Test:** `sql::scripts::functions`, `sql::scripts::times`

## How it showed
| | gave | PostgreSQL gives |
|---|---|---|
| `floor(log(1000))`, `floor(log(3, 243))` | 2, 4 | 3, 5 |
| `trunc(0.29, 2)`, `round(0.145, 2)` | 0.28, 0.14 | 0.29, 0.15 |
| `to_timestamp(1798859045.123)` | `05.122999…` | `05.123` |
| `floor(extract(epoch FROM time) * 1000)` | often a millisecond less | the millisecond |
| `TRY_CAST('1e-7' AS NUMERIC)`, which is how an attribute holds that float | NULL | `CAST` gives the number |
| `TRY_CAST` of a stored `2027-01-02 03:04` to a timestamp or a date | NULL | `CAST` gives it |
| `'2027-01-02T23:04:05-08:00'::date` | 3 January | 2 January |
| `INTERVAL '30:15.5'`, `'1.25 months'` | over 30 hours; 12 hours too few | 30 minutes and 15.5 seconds; 1 month, 7 days and 12 hours |
| `INTERVAL '1h30m'`, `'2 hours ago'`, `'1 12:00'`; `date(time)`; `time - '2027-01-01'`; an interval `> '1s'` | a 400 | an answer |

## Cause
The comparisons with PostgreSQL allow floats a small difference, which `floor`, `trunc` or a time's text makes a large one. They had no such texts to cast.

## Fix
`dialect/floats.rs` has `round`, `trunc`, `log` and `to_timestamp` of floats. `epoch` is rounded once. Texts are put into a form that Arrow reads before they are cast, and intervals are read part by part.

Arithmetic on a `DOUBLE` stays binary, as the documents say of its type: `floor(x * 100)` of the float 0.29 is 28, as for PostgreSQL's `float8`.

## Cost
A cast of text to a decimal, a date or a timestamp copies the text once more. `to_timestamp` of a float keeps microseconds, not nanoseconds.

## Review
A second engineer compared some 1,100 statements on 646a48f, this build and PostgreSQL 15. Both tests failed on 646a48f. One new fault showed:
`to_timestamp` of a float can now fail, and did so on rows that a `CASE` had ruled out. `guards.rs` now knows that it can (`sql::scripts::times`, which failed before).
As with a cast, `OR` is no such guard: use `CASE`.

`round` and `trunc` agreed with exact decimal arithmetic on all but 63 of 30,000 floats near an edge. The seven of those that were looked at had 16 or 17 digits, and were off in the last.
