# W03: Everyday SQL on times is wrong

- **State:** fixed
- **Test:** `sql::scripts::times`

## How it showed
`now() - time > INTERVAL '1 day'` was never true, `DATE + INTERVAL '9 hours'` dropped the hours, and `AT TIME ZONE` shifted nothing: 19 cases.

## Cause
Arrow compares intervals field by field, adds only whole days to a date, and treats a time zone as a label. Our pushdown took every cast of `time` for `time`.

## Fix
`sql::dialect::times` compares, sorts and groups intervals by length, and has PostgreSQL's `AT TIME ZONE`, `extract`, `to_char` and text forms. A test compares them with a real
PostgreSQL on edge values.

## Cost
Replies change: `AT TIME ZONE` gives the wall clock's reading, seconds are a float, a date plus an interval is a timestamp, and a time cast to text has a space for the `T`.
A zone that is an offset in text, whose sign PostgreSQL reverses, is refused by name. A filter on a time in another zone reads a day more on each side.
