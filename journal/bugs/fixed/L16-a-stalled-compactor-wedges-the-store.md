# L16: After the catalog's compactor has stalled, the store never opens again

- **State:** fixed
- **Test:** `system::slate::tests::opens_again_after_the_compactor_stalled_until_writes_stopped`, and the rest of `system::slate::tests`

## How it showed

Reads of `catalog/compactions/` failed for four minutes, or a folder's clock was set back, or a standby took over under a wrong clock. SlateDB's compactor
stopped, and so did writes once 128 MiB of its log had piled up. From then on every opening timed out, on any node.

## Cause

- Replaying that log waits for a flush, which waits for the compactor, which was started only after the opening.
- SlateDB's clock was raised to its last write only, though it also refuses a job or a table that is dated before the last.
- On a folder its boundary files were off. With the clock ahead of the files' times its collector deleted manifests that were seconds old, and the compactor
  took the one that it had for the latest.

## Fix

- The compactor starts as soon as the replay stalls. An opening is given up only when it has stopped making progress, not after a fixed time.
- The clock passes every stored table before the replay, and every job before the compactor starts.
- Boundary files are on everywhere. On a folder their conditional update is a plain write, under the lock.
- A compactor that leaves level 0 alone for 90 s is started again. `stratum_catalog_unmerged_tables` and the alert `StratumCatalogNotCompacting` show a stall.

## Cost

One more read of SlateDB's manifest beside each opening, and one of its jobs when the compactor starts. A replay that hangs holds the lead for two minutes, not 30 s.

## Review

A second engineer had commit e3ae1b8 wedge two stores: a bucket by a stalled compactor, and a folder by a clock that was set back. This code opened each in about 10 s, and took writes.
