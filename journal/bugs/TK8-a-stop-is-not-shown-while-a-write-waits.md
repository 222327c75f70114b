# TK8: A node that stops while it cannot store goes on accepting syslog

- **State:** fixed, but for a node that loses its disk too, where that is proved impossible
- **Test:** `inputs::syslog::tests::a_stop_is_shown_to_the_sender_though_a_write_cannot_end`, `a_write_that_was_left_in_the_bucket_is_stored_once_though_its_last_try_was_committed`, `shippers::syslog::syslog_that_a_node_has_read_outlasts_its_stop_without_a_leader`, `syslog_that_a_node_has_read_outlasts_its_stop_while_the_bucket_is_away`, `a_node_that_stops_without_the_bucket_and_loses_its_disk_loses_syslog`

Found by independent testing. A whole cluster was stopped at once, and 240 of rsyslog's 300 lines were lost.

**Cause.** A connection looked for the stop only between writes, and without a leader its write never ended.

**Fix.** The connection's end is shown beside the reading, at once.

That left 8 lines, those that had arrived when the leader left. So once a write has been stuck for 3 s of a stop, or 8 s have passed, a node puts each write that it has not stored into `cluster/syslog/`, which needs no leader, with its tenant, its services and its idempotency key. Any node with `--syslog` stores it under that key, and deletes it.

**Turned down.** To have the last leader wait for the ingesters. That helps only if all are stopped at once, and not if the leader has crashed or was stopped first.

**Cost.** A node with `--syslog` lists that folder every 30 s. Such a message without a time gets that of its late arrival, and sixteen such writes are stored at once, in any order. One at a time, 400 took minutes. Until it is stored it is like one in a sender's queue: no backup has it, and no purge reaches it.

**While the bucket is away too.** That was called impossible, since a node's disk is safe to lose. But most restarts keep it. Once the bucket has not taken a write in 1 s, it and all later ones go into `stratum-syslog-…` under `--cache-dir`, synced. The node tries to move them into the bucket until it ends, and the next node of that store with that folder does so at its start. With the former server the test of this was still waiting for its messages after 200 s.
The folder's name covers the store's id and its URL, so that neither another store nor a copy takes the messages. A file names its tenant, so a folder that another user has made, or can write, is not used.

**No fix exists for the rest.** If the bucket is away and the disk goes with the node, no place outlasts it, and syslog has no way to hand a message back.

With the former server the test of a stop without a leader was still waiting for its lines after 100 s. It also failed on a first form of this fix, which waited for 8 s: by then the sender had been cut off, with lines still in its kernel. The script that first showed the bug now loses none.
