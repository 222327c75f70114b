# TT8: Replacing a revoked or expired `--syslog-key` loses the syslog that the node had read

- **State:** fixed
- **Test:** `shippers::syslog::syslog_that_a_revoked_key_held_up_is_stored_under_its_tenants_next_key`, `a_node_takes_no_syslog_until_its_key_has_been_good`

Found by independent testing. The key was removed, so the node held its senders up. The restart with a new key lost all 100 messages that it had taken since. Release 0.2 does the same.

**Cause.** To leave a write in the bucket, the node asked the key for its tenant and services.

**Fix.** The node remembers the tenant that its key last had, and leaves the write with that and a mark. A marked write is stored only by a node whose own `--syslog-key` is good and of the same tenant, within that key's services. So a revoked key still writes nothing.

**A key that was never good.** Then no tenant is known, and to guess one could show the messages to another. So the port stays closed until the key has been good once, as it does until the node has joined. Senders are refused, and keep what they have. The second test fails with the former server.

**Cost.** A marked write holds up [the erasure of purges](TT5-a-purge-is-erased-beside-left-syslog.md) until it is stored or deleted.

The first test was not run without the fix. The script that first showed the bug failed before it, and passes now.
