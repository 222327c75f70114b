# TT8: Replacing a revoked or expired `--syslog-key` loses the syslog that the node had read

- **State:** partly fixed
- **Test:** `shippers::syslog::syslog_that_a_revoked_key_held_up_is_stored_under_its_tenants_next_key`

Found by independent testing. The key was removed, so the node held its senders up. The restart with a new key lost all 100 messages that it had taken since. Release 0.2 does the same.

**Cause.** To leave a write in the bucket, the node asked the key for its tenant and services.

**Fix.** The node remembers the tenant that its key last had, and leaves the write with that and a mark. A marked write is stored only by a node whose own `--syslog-key` is good and of the same tenant, within that key's services. So a revoked key still writes nothing.

**What remains.** If the key has been wrong since the node started, no tenant is known, and a stop loses what was read. To guess one could show the messages to another tenant. `known_issue_a_node_whose_key_was_never_good_loses_the_syslog_that_it_has_read` shows it.

**Cost.** A marked write holds up [the erasure of purges](TT5-a-purge-is-erased-beside-left-syslog.md) until it is stored or deleted.

The tests were not run without the fix. The script that first showed the bug failed before it, and passes now.
