# W20: A query node that outlives a restore answers from the old store

- **State:** fixed
- **Test:** `simulation::copies::nodes_that_outlive_a_restore_answer_from_the_restored_store`

## How it showed

The whole store was put back from a backup while a query node ran on. That node then missed every new record, and counted ones that were gone, with `"stale": false`.

## Cause

A node took itself for current once its version had reached the leader's. A restored store uses the same version numbers again.

## Fix

Each version records the epoch of the leader that wrote it. Every call names the version and epoch that the caller builds on, and a leader whose history lacks them
does nothing but say so. The node then drops what it knew and loads the catalog again. That also holds once the restored store has passed the old version, and for nodes that hold no files.
An object that was named at a later version than the leader's is not committed.

## Cost

One more field in the catalog's head and in the heartbeat. A node is not ready while it loads the catalog again, which it now also does after `stratum recover`.

## Review

A second engineer read the change, and found nothing to add. No further case was run.
