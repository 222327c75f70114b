# N: A purge misses syslog that waits on a stopped node's disk

- **State:** no bug: that disk is a queue like any sender's, and the manual lists it
- **Test:** `shippers::syslog::syslog_on_a_stopped_nodes_disk_needs_a_purge_after_its_start`
- **Caused by a fix:** [TK8](TK8-a-stop-is-not-shown-while-a-write-waits.md)

Found by reading that fix. A node that stops while the bucket is away leaves its unstored syslog in `--cache-dir`. Other nodes can call a purge `erased` meanwhile. The value stays on that disk, and is stored at the node's next start.

**Cause.** A purge waits for `cluster/syslog/`, but nothing in the bucket tells of the disk: the node could not write there.

**Turned down.** To undo that fix, which loses those messages. To have purges wait for every stopped node, which may never return.

Send the purge again once that node has started.
