# KN124: In a rolling upgrade, a retry beside a large record doubles logs

- **State:** fixed
- **Test:** `operation::upgrading::a_forwarders_retry_doubles_no_log_beside_a_record_over_1_mib`, which failed first, and `a_large_record_is_rejected_where_to_cut_it_would_change_the_ids_of_other_logs` in `inputs`

[A tester found it](../../testing-one-rule.md#what-broke). Take the block `a X b`, where `X` is over 1 MiB. Release 0.3 rejects `X` before it has an id, and so knows the block as `a b`. A node that cuts `X` knew it as `a X' b`, which shares no id with that.

| option | |
|---|---|
| Cut only at feature level 3 | A retry across `stratum upgrade` is still doubled. And until that command, the new Collector's large records would be rejected |
| Move cut records into blocks of their own | The other blocks keep their ids, but the request does not, and a block without an identity is known only by that. A cut log with a time in milliseconds would also lose the neighbours by which it is known |
| Leave cut records out of the request's id | Two requests that differ only in those would share an id, and the second one's would be lost |
| **Cut only if every log that fits has a uid** | Chosen. A name does not depend on its neighbours, and any other request gets the ids that 0.3 gives it. No level is involved |

The first three were ruled out by reasoning, and not built.

**Cost.** A forwarder that sends logs without uids has its large records rejected and counted, as with 0.3. The supplied Collector gives each log a uid, and now also replaces an empty one. A request that has a large record is decoded once more.
