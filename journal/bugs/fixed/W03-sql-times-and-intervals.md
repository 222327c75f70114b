# W03: Everyday SQL on times is wrong

- **State:** fixed
- **Test:** `sql::scripts::times`, `sql::scripts::keys`, `sql::random_queries_agree_with_postgresql_or_are_refused_by_name`

## How it showed
`now() - time > INTERVAL '1 day'` was never true, `DATE + INTERVAL '9 hours'` dropped the hours, and `AT TIME ZONE` shifted nothing: 19 cases.

## Cause
Arrow compares intervals field by field, adds only whole days to a date, and treats a time zone as a label. Our pushdown took every cast of `time` for `time`.

## Fix
`sql::dialect::times` compares, sorts and groups intervals by length, and has PostgreSQL's `AT TIME ZONE`, `extract`, `to_char` and text forms. A test compares them with a real
PostgreSQL on edge values.

At first `GROUP BY` still told `1 month` from `30 days`, and `ROLLUP` `1 day` from `24 hours`. Now `sql::dialect::keys` puts the length in the interval's place wherever it is a key: in groups and
grouping sets, `DISTINCT`, set operations, joins, `IN`, partitions, sorts, `min`, `max` and distinct aggregates, also inside lists and structs. A group shows one of its own intervals.
[Floats and lists](N-floats-and-lists-as-keys.md) had the same fault. Random queries with all of these are compared with PostgreSQL.

## Cost
Replies change: `AT TIME ZONE` gives the wall clock's reading, seconds are a float, a date plus an interval is a timestamp, and a time cast to text has a space for the `T`.
A zone that is an offset in text, whose sign PostgreSQL reverses, is refused by name. A filter on a time in another zone reads a day more on each side.
A function such as `array_distinct` is refused by name if its lists have one interval in two forms.

## Review
A second engineer put some 280 everyday statements to this build, to the one before and to PostgreSQL, and compared the scans of 37 filters. No filter lost its bounds on `time`.
`date_trunc` with a zone moved a time in the repeated hour of autumn an hour on, and took a timestamp without a zone for a local one. Both are fixed. `make_time` no longer takes
`extract(second ...)`, a float, without a cast.
