# KN51: A backup's secret can follow the live catalog

- **State:** fixed
- **Test:** `catalog::tests::readers::the_secret_of_a_backup_does_not_open_the_live_catalog`, `nor_does_it_open_that_of_a_folder` and `nor_that_of_a_store_which_was_never_upgraded`

## How it showed
[The journal](../../node-keys.md) admitted it. Whoever has the cluster's secret, and reaches the peer port, can follow the list of files and read the status. They get no record, and change nothing, except in a store of release 0.1 that was never upgraded.

## Cause
A node that cannot write, as at a quota, must still answer queries. It has only the secret to show, and a backup has that too.

## Fix
Such a caller must show that it reads the *live* bucket, which shows it the catalog anyway. Every node finds the leader in the lease, and that has the leader's random id, which no backup copies. So each call now carries the id that its sender last read there, and a leader answers an unlisted caller only if that is its own.
Any node still tells such a caller the time, without that id, since that can only rule out a stale answer.

A token under `probe/` was turned down, since it would need one more read at each takeover.

The test fails without the fix.

## Cost
A node that cannot write, and has lost the bucket too, cannot follow a leader that restarts at the same address.

## What is left
Nodes of 0.2 send no id, so it is demanded only from feature level 2. A folder's lock has no such id, so the secret still suffices there. A copy that was made with other tools has the lease, until the leader changes.

## How it ended
[No node writes below level 2 any more](../../two-levels.md), so the proof is always demanded, and the shared key never makes a node. A folder's lock now has a random id for each term, as the lease has.

A node of 0.3 that may only read a folder sends no such id, so a new leader does not let it follow. To admit it until level 3 would have kept the hole open until `stratum upgrade`. The manual says to replace such nodes first.
A copy that was made with other tools still has the lease or the lock, until the leader changes.
