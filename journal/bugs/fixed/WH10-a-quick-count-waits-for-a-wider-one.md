# WH10: A quick count waits for a wider one

- **State:** fixed
- **Test:** `nobody_waits_for_work_that_ends_later_than_theirs`, `a_query_turns_large_within_a_long_poll`

## How it showed
Independent testing of commit 2d182926. A count over 17 hours, which takes milliseconds, got a 504 while a colleague ran the same search over 19.

## Cause
It waited for any run with the same key and start. A standing result can be extended but not cut, so the wider one could never have served it.

## Fix
A query waits only for a run that ends no later than its own range. Otherwise it takes that run's place.

That alone left the outside script failing in three runs of five, and the slow log showed a second wait. The wider query had the turn for a row group that both need, and its own slow matches held all its CPU permits. A small query replaces a large one at such a turn, but CPU time was charged only when a poll ended, so the wider one never seemed large. A long poll is now charged at each time slice.

## Cost
Viewers whose ends differ, and who arrive latest end first, each do the work. They did so before too, after the wait. The narrower count can still wait until the wider one has used 2.5 s of CPU time.

## Checks
The test was written with the fix, and has not been run without it.
