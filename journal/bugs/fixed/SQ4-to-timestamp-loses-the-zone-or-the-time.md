# SQ4: `to_timestamp` loses the zone of a column, or the time of day

- **State:** fixed
- **Found by:** a tester of c796b1d
- **Test:** `sql::scripts::time_types`. The tests fail on the server of c796b1d.

## How it showed
`to_timestamp` of a stored text moved the wrong way under `AT TIME ZONE`, and could not be shown. With `'YYYY-MM-DD HH:MI:SS'` it gave midnight. `from_unixtime` moved the wrong way too.

## Cause
For a column, DataFusion's function returns another type than it declares. We turned templates into `strftime`'s formats, and where those made no whole time DataFusion kept only the date.

## Fix
We read both kinds of format ourselves (`sql::dialect::times::reading`), and refuse a field that we cannot read. The result is given the declared type. Our own functions take a time's zone from the plan, and not from the array.

## Cost
`'YYYY-MM-DDTHH24'` is refused, since PostgreSQL reads `DDTH` there and loses the hour. Quote the `T`.

## Review
A second engineer put some 20 templates to PostgreSQL, and all agreed.
