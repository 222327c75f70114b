# WL12: The main benchmark calls right answers wrong under overload

- **State:** fixed
- **Test:** `bench::search::tests::sql_that_is_tried_again_later_ends_at_that_time`, in `lab`

## How it showed
Independent testing ran the main benchmark with exact bounds on too few cores, and got about 200 wrong answers in each of three runs. All that were printed were percentiles whose range "became" itself. A run at full size had reported 20, whose text was not kept.

## Cause
Percentiles are asked in SQL, which has its bounds spelled out. The client wrote the time at which the panel was made up, and sent the same text after each 429. The judge demands that a search which ends now does so within 5 s of its last try. So it blamed the server for the client's own bound.

## Fix
The client reads the clock for each try, as the server does for other searches and as ClickHouse's client already did. The judge is unchanged. To measure from the first try would also have worked, but would have excused a server that answers a retry with an old `now`.

## Cost
None. The run at full size has not been repeated.
