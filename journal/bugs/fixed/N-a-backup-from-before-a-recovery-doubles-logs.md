# N: A backup that spans a recovery in doubt doubles logs without an identity

- **State:** fixed
- **Found by:** a tester of 79a50df0, on real processes
- **Test:** `accidents::histories::a_flush_from_before_a_recovery_in_doubt_is_not_doubled_by_a_backup`. The case that showed the bug fails on 79a50df0.

## How it showed
A backup had some flushes. They were merged, the store was recovered without `commits/`, and a later backup went on top. Its restore had 30 rows for 20.

## Cause
After a doubt, every earlier file is a stranger, since it may have missing records. A stranger's flush gave up only the rows whose ids were stored.

## Fix
A recovery keeps those epochs apart, as doubted. Their files are still not deleted. But one that no lost file overlaps in time was replaced or never committed, so its rows give way to equal ones.
