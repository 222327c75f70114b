# TV3: Left syslog holds up every purge if ingesters have no other role and no `--syslog`

- **State:** open
- **Test:** none yet. An outside script showed it
- **Caused by a fix:** that of TT5

Found by independent testing. A syslog node was stopped after the leader, and left an object in `cluster/syslog/`. With the leader back, and a node of `--role ingest`, a purge was still `removed` after 110 s. With `--role ingest,query` it became `erased`.

**Cause.** `store_what_holds_up_purges` needs a local snapshot, which such a node lacks. No fix has been tried. The fix of [TT5](TT5-a-purge-is-erased-beside-left-syslog.md) was kept, since a false `erased` is worse.
