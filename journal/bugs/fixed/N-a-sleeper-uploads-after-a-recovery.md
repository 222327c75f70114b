# N: A node that slept through a recovery uploads a file that is never collected

- **State:** fixed
- **Found by:** the catalog's simulation, whose check was loosened for it
- **Test:** `the_invariants_hold_across_recoveries_whatever_else_is_lost`, which again demands that every upload goes, and that a recovery is sure if only the catalog was lost.

## How it showed
A node was suspended while `stratum recover` ran. On waking it uploaded a file under a name from before. That stayed until it expired, and could make the next recovery refuse.

## Cause
Since [RC2](RC2-a-second-sync-is-lost.md) such a file is kept, because it looks like a lost one that was put back.

## Fix
Just before an upload, a node checks that the store has not been recovered since the file was named. If it has not heard from a leader for 8 s, it first asks one (`Catalog::check_name`).

## Cost
After such a silence an upload waits for a leader, for up to 6 s, and otherwise fails.

## Review
The simulation has since learnt to put a damaged file back and recover again. If that recovery leaves the file out for equal rows, it stays until it expires, as [RC2](RC2-a-second-sync-is-lost.md) intends.
The oracle did not know that, and failed about one seed in 150, with this fix or without it. It now excuses just those files.

A second engineer read that excuse, `put_back`, and found that it can hide no loss or double. Only the check that garbage is collected consults it, and the checks of every acknowledged event after a recovery are unchanged.
It covers only files that the simulation itself put back, and only while the baseline lists them as compared. So it is narrower than the excuse that it replaced, and weaker than c796b1d's check by just those files. Nothing demands that they stay.

On real nodes an ingester was paused through six recoveries, under retried logs without a time. Each log was stored once. What was left in the bucket was not checked.

## Limits
A node that is paused in the middle of its PUT, or frozen with all its clocks, can still leave such a file. It only takes room. To delete it would be to delete a file that was put back, whose name is the same.
