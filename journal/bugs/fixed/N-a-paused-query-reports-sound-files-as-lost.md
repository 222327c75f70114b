# N: A query node that wakes from a long pause reports deleted files as lost

- **State:** fixed
- **Found by:** a tester of 79a50df0, on real processes
- **Test:** `losses::tests::a_read_that_was_paused_reports_no_missing_object`. The case that showed the bug fails on 79a50df0.

## How it showed
A node was paused with a query's GETs on their way, while the files were merged and deleted. On waking it counted and logged them as lost, which fires `StratumDamagedData`. The query got a 504.

## Cause
Every 404 of a range was reported, though a snapshot keeps its files only for a while.

## Fix
A 404 that took over 10 s is not reported. The query still fails, and the next read reports a file that is really lost.
