# N: A node whose `--syslog-key` is bad at its start raises no alert

- **State:** fixed
- **Test:** `shippers::syslog::a_node_takes_no_syslog_until_its_key_has_been_good`. Its new assertion was not run without the fix
- **Caused by a fix:** that of TT8

Found by a second reader, and shown on a real node.

**Cause.** The alert for syslog that cannot be stored counts failed writes. [With its port closed](TT8-a-revoked-syslog-key-loses-what-was-read.md) a node makes none, so a restart with a revoked key ended that alert while syslog stayed down.

**Fix.** Each failed try of the key counts as a 503 of the route `syslog`, as a write with it did.
