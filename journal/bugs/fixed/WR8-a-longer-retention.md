# WR8: A longer retention lets no older record in

- **State:** fixed
- **Found by:** a tester of c796b1d, on real processes
- **Test:** `a_longer_retention_lets_in_all_that_is_newer_than_what_was_dropped`. It was seen to fail with the fix switched off.

## How it showed
An empty store ran for longer than its grace. The retention was raised from 30 days to 90, and records of 45 days ago were rejected as older than the retention.

## Cause
The time before which rows are dropped followed the clock, whether or not any row was that old, and nothing before it is accepted.

## Fix
It goes no further than a second past the last entry that has an expired row. A record that is within the retention and before that time is rejected with a reason of its own.

Three checks relied on an empty range being dropped. The simulation's oracle now asks that no live *row* is long past the grace. `no_row_is_dropped_by_a_time_that_outvotes_the_buckets` stores rows that expire throughout,
and `after_two_wrong_clocks_outlasted_the_grace_writes_are_refused_and_not_dropped` stores its first logs half a day ahead.

## Cost
`partial_success` has a new reason, `older than records that a shorter retention dropped for good`.

## Limits
A time that c796b1d has already recorded stays.

## Review
A second engineer lowered and raised the retention past a grace of 3 s, with retries and restarts. Each record was then stored once or counted as rejected.
The oracle and `no_row_is_dropped_by…` are as strict about rows as before. The changed test of two wrong clocks had left out logs that are newer than all that were dropped, which now have a test of their own.
