# N: A recovery that is killed and run again forgets ids

- **State:** fixed
- **Found by:** the simulation of recoveries, in 6 of its first 700 seeds. CI runs 40
- **Test:** `catalog::recovered_ids::tests::the_segments_that_an_attempt_merges_are_left_for_the_next`, which fails without the fix

## How it showed
After a recovery that had no doubt, a retry of a log without a uid was stored twice. The recovery had said that some ids were forgotten, though only the catalog was lost.

## Cause
With over 16 MiB of recent ids, a recovery writes and merges segments as a leader does, and it deleted the inputs of those merges. If it was then killed, the next attempt rightly did not vouch for its segments, and the older ones were gone.

## Fix
A recovery's archiver deletes nothing. The next leader sweeps what it leaves. Seeds 0 to 2,999 now pass.

## Cost
The merged segments stay in the bucket until that sweep.
