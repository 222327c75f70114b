# N: Nodes that are cut off together, or on a folder, stay ready for over 5 s

- **State:** fixed
- **Found by:** a tester of the fix of AC2
- **Test:** `nodes_that_are_cut_off_together_are_not_ready_within_5_s`, `overloaded_nodes_that_are_cut_off_together_are_not_ready_within_5_s`, `clients::a_node_of_a_folder_that_is_cut_off_is_not_ready`

## How it showed

Two nodes that reached each other, but not the leader, passed `/ready` for 9 s. A node of a folder did for 10 s, and for as long as nothing was committed if it lacked the `catalog` role.

## Cause

A node waited out the longest takeover, since a lease that has changed since its last look may be a dead leader's. On a folder, only a node that could lead looked at the lock.

## Fix

After 3 s without a leader, a node believes a holder that does not answer and has renewed the lease twice meanwhile, unless a takeover has begun. On a folder the sign is that the leader deletes a challenge, which any node now makes while the lock is held.
At first a node that was overloaded waited 6 s, and the promise had been widened to match. But it can commit nothing meanwhile, whether its leader is cut off or only late, so it now waits no longer than others.

A node that may not write to its folder can make no challenge, and at first could tell only while the leader committed. So the leader now locks and frees the directory `cluster` in turn, which writes nothing and which any reader can see.
The test is `a_node_that_may_not_write_to_its_folder_is_not_ready_once_cut_off`. On a real read-only mount, 831e09a stayed ready for over 20 s, and this takes about 3. A mount that does not share locks does not show it.

## Evidence

With real nodes the three cases took 9.1 s, 10.3 s and over 20 s before, and under 5 s after. The simulated test failed on two earlier forms of this fix, and neither test was run on the old code.

## Review

A second engineer overloaded three nodes on one core for 50 s, so that they refused six writes in seven. None failed `/ready`.

Another ran a node on a read-only mount under kills, pauses and failing disks, beside nodes of 831e09a. The pulse harmed no answer and no takeover.
