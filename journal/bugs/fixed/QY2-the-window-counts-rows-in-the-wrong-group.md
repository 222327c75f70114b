# QY2: The last minute's index counts rows in the wrong group

- **State:** fixed
- **Test:** `tests::window::more_groups_than_a_tally_holds_keep_their_own_rows`, `tests::thresholds::the_window_answers_as_a_full_scan`

## How it showed
Independent testing found it. With over 131,072 groups, the busiest had 94,915 rows for 95,000, and a group of one row had 86. In other runs the task panicked.

## Cause
When a tally was full, `Tally::take` emptied its cells, but not the cache of cell numbers beside them. The next block used numbers that now meant other cells. No test had so many groups, so that path had never run.

## Fix
Everything that refers to a cell by its number is one struct, `Counted`, which a flush replaces whole.

For the class, about sixty sizes at which a scan changes its method are now of the type `Threshold`. A test can shrink a seeded half of them, and the random comparisons with a plain engine run that way too: see [thresholds.md](../../thresholds.md).

## Cost
A flush allocates a new cache of 64 KiB. Each use of a threshold reads one thread-local.

## Checks
The first test gave 58,823 for 60,000 before the fix. The outside script fails before and holds after. The second test was not seen to fail: its run on the old code was stopped before it ended.
