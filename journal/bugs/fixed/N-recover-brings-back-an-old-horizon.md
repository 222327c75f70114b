# N: A second `recover --keep-all` drops records by the horizon of a catalog lost earlier

- **State:** fixed
- **Test:** `simulation::recoveries::a_checkpoint_from_before_an_earlier_recovery_drops_no_row`

## How it showed
Seed 20790 of `the_invariants_hold_across_recoveries_whatever_else_is_lost`, at 5c287dd: "dropped rows that had not expired". That run had no row between the two horizons. The test has one, and without the fix its file was deleted.

1. The catalog, the checkpoints and `commits/` are lost. `recover --keep-all` does not know the horizon before which rows are dropped for good, and sets it back.
2. Records from before the former horizon are now accepted, and acknowledged.
3. The catalog is lost again, and the only checkpoint is one from before step 1, put back from a backup. `recover --keep-all` takes its horizon, and those records are deleted, whatever the retention.

## Cause
A recovery took the later of the checkpoint's horizon and the last commit's, since the horizon "only grows". That holds only within one catalog.

## Fix
A checkpoint's horizon counts only if no recovery can have followed it. A recovery skips 2^30 versions, so the name of any file that was written after it shows it. Seed 20790 passes at 5c287dd with this change alone.

## Cost
With such a checkpoint and no current `commits/`, dropped rows that are still in some file are shown until the retention is set, as after a recovery without any checkpoint.

## Review
A second engineer read the fix, and followed the three steps with a real node on a folder, a retention of 5 s and a grace of 2 s. A record an hour old was acknowledged after the first recovery.
After the second, a query did not find it at 5c287dd, and found it once with the fix. With both builds, the second recovery left out ten files that the old checkpoint no longer listed and the first recovery had brought back, and it reported the shortfall.

By reading: the fix can only move the horizon back, which deletes nothing. A record that was accepted after a recovery is in a file whose name has a version beyond the gap, so the old checkpoint is passed over whenever such a record is there.
An attempt that is killed after its commit copy hands the horizon on in that copy. No fault was found.
