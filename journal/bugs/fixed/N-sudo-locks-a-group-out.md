# N: After `sudo stratum recover`, a node that writes a folder through its group cannot lead

- **State:** fixed
- **Found by:** a tester of the fix for [a folder's owner](N-sudo-locks-a-node-out.md)
- **Test:** `folder_owner::tests::what_root_makes_in_a_groups_directory_is_that_groups`, which needs root. The case that showed the bug fails on 61503e04, and holds with the fix.

## How it showed
The folder was root's, with mode 2775 and the node's group, as Kubernetes leaves a volume. A recovery as root made `cluster/` or `commits/` anew. The node then never led, and every write got a 503.

## Cause
What root made was handed over only if its directory belonged to another user.

## Fix
In a directory of root's that its group may write, and that is not sticky, what root makes gets that group and its rights (`store/src/folder_owner.rs`).

## Limits
Nothing is opened to all users, even in a folder that all may write. Run commands there as the node's user.
