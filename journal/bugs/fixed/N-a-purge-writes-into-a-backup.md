# A purge that is sent to a node on a backup writes into the backup

- **State:** fixed
- **Test:** `accidents::backups::a_node_that_looks_into_a_backup_stores_nothing_there`
- **Caused by a fix:** that of [CV25](../CV25-looking-into-a-backup-ends-it.md)

Independent testing sent a purge to a query node on a backup. It got a 503, yet left tombstones and an audit event there.

**Cause.** Such a node relied on having no leader to commit to, and only saves checked for a backup. But a purge empties revisions and uploads its tombstones before its commit, and a change's event is written ahead of it.

**Fix.** A node on a backup names no object, so it uploads neither tombstones nor data files. Purges and the audit trail make the check that saves make. Until the node has heard of a leader or read the snapshot, that check asks the bucket: a save in its first seconds used to pass.

The node still keeps its key under `probe/`, as every running node does. The test was not run without the fix.

**Cost.** One listing for each change on a node that has never heard of a leader. The refused change has no event in any store.
