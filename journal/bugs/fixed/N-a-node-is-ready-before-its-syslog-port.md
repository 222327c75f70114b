# N: A node says that it is ready just before its port for syslog opens

- **State:** fixed
- **Test:** `shippers::syslog::each_dialect_is_read_and_goes_to_the_tenant_of_the_nodes_key` and `syslog_that_a_node_has_read_outlasts_its_stop_while_the_bucket_is_away`, which show it only now and then
- **Caused by a fix:** that of IN16

Both tests failed in one run of CI on acf0b757, at a load of about 90. Each connected as soon as `/ready` had succeeded, and was refused. One node's log ended before its line `ready`.

**Cause.** `/ready` asked only whether the node had its roles and a leader, and the port [is opened after that](IN16-a-starting-node-drops-its-syslog.md). By reading, the gap is as old as that fix. No earlier run had met it. A balancer would have sent syslog to a closed port, which a sender retries.

**Fix.** `/ready` fails until the port has been opened, or its key has been found bad. The tests are unchanged.
