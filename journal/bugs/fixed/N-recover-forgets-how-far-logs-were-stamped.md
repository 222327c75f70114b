# N: After a recovery, a search up to `now` misses logs that a later clock stamped

- **State:** fixed
- **Found by:** a tester of the fixes of recoveries, on real processes, from an earlier tester's lead
- **Test:** `accidents::present::a_recovery_remembers_that_logs_were_stamped_by_a_later_clock`. The case that showed the bug fails without the fix, and holds with it.

## How it showed
A folder's clock was set back by an hour, and the catalog was recovered. A search that ended at `now` lacked a log that had been stamped before, and was not stale.

## Cause
A recovery begins the cluster's clock anew, and only that knew of the later time.

## Fix
Each copy under `commits/` says how far logs may have been stamped. A recovery keeps that time if it is still ahead.

## Limits
If `commits/` is lost too, so is that time. The recovery then exits with 3.
