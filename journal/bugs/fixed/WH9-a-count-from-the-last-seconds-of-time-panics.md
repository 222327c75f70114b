# WH9: A count from the last seconds of time panics

- **State:** fixed
- **Test:** `tiles_leave_no_gap_at_the_ends_of_time`

## How it showed
Independent testing of commit 2d182926. `select count(*) from logs where time >= '2262-04-11T23:47:10Z'` got a 500.

## Cause
`TimeRange::whole_windows` saturated when it stepped past the last window, and so took the last nanosecond for a whole hour. The planner's assertion found the gap before it.

## Fix
No window follows the last, or precedes the first. `TimeRange::window` had the same mistake at the start of time, where its window ended off the grid.

## Cost
None.

## Checks
The test was written with the fix, and has not been run without it.
