# N: A limit of 1,024 open files admits only 64 senders of syslog

- **State:** fixed
- **Test:** `inputs::syslog::tests::connections_never_take_over_a_quarter_of_the_files`
- **Caused by a fix:** TA2

Found by independent testing. The 65th sender waited until another left. A node raises its soft limit, so it takes a low hard one.

**Fix.** Syslog may have a quarter of the files, as HTTP may. The caches take another quarter, and the last is for the bucket and the peers.

Each sender needs a descriptor, so the 257th still waits, and the node warns of that at its start. To close idle connections in turn would lose the next write of each sender that does not notice.

The test was changed with the fix.
