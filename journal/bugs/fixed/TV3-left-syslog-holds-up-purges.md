# TV3: Left syslog holds up every purge if ingesters have no other role and no `--syslog`

- **State:** fixed
- **Test:** `removal::erasure::an_ingester_with_no_other_role_stores_the_syslog_that_holds_a_purge_up`
- **Caused by a fix:** that of [TT5](TT5-a-purge-is-erased-beside-left-syslog.md)

Found by independent testing. A syslog node was stopped after the leader, and left an object in `cluster/syslog/`. With the leader back, and a node of `--role ingest`, a purge was still `removed` after 110 s. With `--role ingest,query` it became `erased`.

**Cause.** An ingester learnt from its own snapshot that a purge waits, and such a node has none.

**Fix.** The leader says so in its heartbeats, which every node gets. A leader of 0.2 does not, and does not wait for that folder either.

**Cost.** A pass over the purges for each heartbeat.

The test was not run without the fix. The script that first showed the bug now holds.
