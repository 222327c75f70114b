# OP15: `upgrade` overlooks old nodes while none of them leads

- **State:** fixed
- **Test:** `operation::upgrading::it_refuses_while_a_node_runs_without_a_leader`

Found by independent testing. The command led without an address, so its list of nodes was empty, and it raised the level beside running nodes of the last release.

When it leads itself, it now calls the roll through the bucket. It deletes the other processes' keys under `probe/`, which a node without a leader writes again within a second, and refuses if one is back after five. Listening for nodes was turned down: an operator's machine can seldom be reached from a cluster. So was a flag, which would have broken the documented upgrade of a stopped store.

This sees nodes of 040acfe7 and later. Nodes of 0.1, with which the bug was first shown, publish no key. This release does not run beside them: stop them before an upgrade from 0.1.

The test passes. It was not seen to fail without the fix.
The script that first showed the bug holds with 040acfe7 as the earlier release. It was not run with 0.1.
