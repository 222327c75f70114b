# TT5: A purge becomes `erased` while `cluster/syslog/` holds the purged logs

- **State:** fixed
- **Test:** `removal::erasure::a_purge_is_not_erased_while_syslog_that_a_node_left_has_the_secret`
- **Caused by a fix:** [TK8](../TK8-a-stop-is-not-shown-while-a-write-waits.md)

Found by independent testing. A node was stopped while the leader was paused. It left its stuck writes in the bucket, and its last flush committed them too. A purge of those logs became `erased`, with their text still in `cluster/syslog/`.

**Cause.** Erasure knew nothing of that folder, and only nodes with `--syslog` emptied it.

**Fix.** No purge is erased while the folder has an object, and the leader logs its path. While a purge waits, every ingester that holds the list of files stores what is there. Tombstones keep the purged logs out.

**Turned down.** To have all ingesters look every 30 s. Idle ones ask the bucket nothing, and there may be hundreds.

**Cost.** One more listing in each sweep for a purge. An object that no node can store holds up the purges of every tenant, until a node with `--syslog` takes it or it is deleted.

The tests were not run without the fix. The script that first showed the bug failed before it, and passes now.
