# KN51: A backup's secret can follow the live catalog

- **State:** partly fixed
- **Test:** `catalog::tests::readers::the_secret_of_a_backup_does_not_open_the_live_catalog`; open: `known_issue_before_an_upgrade_the_secret_of_a_backup_opens_it`

## How it showed
[The journal](../node-keys.md) admitted it. Whoever has the cluster's secret, and reaches the peer port, can follow the list of files and read the status. They get no record, and change nothing, except in a store of release 0.1 that was never upgraded.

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
