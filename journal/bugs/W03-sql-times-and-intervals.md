# W03: Everyday SQL on times is wrong

- **State:** partly fixed
- **Test:** `sql::scripts::times`, `sql::scripts::known_issue_intervals_of_one_length_can_be_two_groups`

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

## Still open
`GROUP BY` and `DISTINCT` tell `INTERVAL '1 month'` from `INTERVAL '30 days'`, and `ROLLUP` also tells `'1 day'` from `'24 hours'`, where PostgreSQL makes one group.
Differences of two times have no months, and are grouped rightly. Group by `extract(epoch FROM ...)` instead.

## Review
A second engineer put some 280 everyday statements to this build, to the one before and to PostgreSQL, and compared the scans of 37 filters. No filter lost its bounds on `time`.
`date_trunc` with a zone moved a time in the repeated hour of autumn an hour on, and took a timestamp without a zone for a local one. Both are fixed. `make_time` no longer takes
`extract(second ...)`, a float, without a cast.
