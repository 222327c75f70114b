# IN16: A node that is stopped while it joins drops the syslog that it has read

- **State:** fixed
- **Test:** `shippers::syslog::a_node_that_has_not_joined_its_cluster_takes_no_syslog`

Found by independent testing. It took ten messages and a SIGTERM in its first half second, and exited with 0.

**Cause.** The port was opened before the node had an ingester, and that way out did not wait for syslog.

**Fix.** The port opens after the node has taken up its roles. Until then senders cannot connect, and keep their messages.

**Cost.** A port that is in use is reported that much later.

The test failed before the fix and passes after it. So does the script that first showed the bug.
