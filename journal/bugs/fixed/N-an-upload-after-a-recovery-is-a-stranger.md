# N: An upload between a recovery and its first leader passes for another history's

- **State:** fixed
- **Found by:** the outside recorder, in seed 18071 on b0256928 ([the run](../../id-window-attack.md#the-recorder)). Release 9246220c has it too
- **Test:** `simulation::recoveries::no_file_is_named_between_a_recovery_and_its_first_leader`. The steps below showed it on both commits, and have not been repeated since the fix

## How it showed
After the load had stopped, the bucket kept 76 data files where the catalog had 59. For each of the other 17 the leader had logged
`keeping until it expires a data file of another history, whose records may be missing`. No acknowledged record was missing.
All 17 names had the version of a recovery, and a [tag](RC2-a-second-sync-is-lost.md) of zero.

## To see it
1. Stop every node, delete `catalog/`, and run `stratum recover`.
2. Have the bucket refuse writes, as at a quota. Start the nodes, and wait until they log `serving only queries`.
3. Send logs without an identity, and let the bucket take writes again.
4. Kill the nodes as soon as the first new data file appears, and start them again. In the recorded run, the first leader gave up by itself.

An upload that is committed does no harm, so without the last step nothing shows.

## Cause
A node without a leader reads the catalog as it is stored, and names its files by that version and its epoch (`new_id` in `catalog/src/catalog/writing.rs`).
No leader wrote a recovery's version, so the tag is zero, and `Provenance::accounts` knows no such epoch.

## What it costs
A false warning, and a few small files that stay for the retention. A later `stratum recover` [would ask for `--keep-all`](N-a-name-gets-the-last-leaders-tag.md), which was not tried.

## Fix
No file is named by a version that no leader wrote. Until the first leader has written one, a write gets a 503 at once. No commit could succeed before that anyway.
