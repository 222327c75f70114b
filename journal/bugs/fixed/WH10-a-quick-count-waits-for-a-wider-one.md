# WH10: A quick count waits for a wider one

- **State:** fixed
- **Test:** `nobody_waits_for_work_that_ends_later_than_theirs`

## How it showed
Independent testing of commit 2d182926. A count over 17 hours, which takes milliseconds, got a 504 while a colleague ran the same search over 19.

## Cause
It waited for any run with the same key and start. A standing result can be extended but not cut, so the wider one could never have served it.

## Fix
A query waits only for a run that ends no later than its own range. Otherwise it takes that run's place.

## Cost
Viewers whose ends differ, and who arrive latest end first, each do the work. They did so before too, after the wait.

## Checks
The test was written with the fix, and has not been run without it.
