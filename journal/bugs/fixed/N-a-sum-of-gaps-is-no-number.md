# N: A sum of gaps cannot be cast to a number

- **State:** fixed
- **Found by:** a tester of the fix of SQ7
- **Test:** `sql::scripts::time_types`. Its new statements were seen to fail on a server without this fix.

## How it showed
`CAST(avg(gap) AS BIGINT)` was a 400, though c796b1d answered it and the table of casts lists it.

## Cause
The fix of [SQ7](SQ7-results-have-other-types.md) made such a sum an interval, which Arrow cannot cast to a number.

## Fix
The interval's length in nanoseconds is cast, with 30 days to a month. `arrow_cast`, which is Arrow's own, still refuses it.

## Cost
None.
