# L18: A folder that is moved under a node is made again

- **State:** fixed
- **Test:** `folder::tests::nothing_is_done_at_the_path_while_the_folder_is_elsewhere`, `catalog::tests::places::a_leader_whose_folder_is_moved_stops_until_it_is_back`

## How it showed

The store's folder was renamed under a running node. The node made a new one at the old path, stayed ready, and acknowledged records into it.

## Cause

The store kept only a path, and each PUT created its missing parents.

## Fix

The store keeps the folder open, and compares the path's device and inode with it before and after each request (`store/src/folder.rs`). While they differ, requests
fail, the node is not ready, and it gives up the lead. So a copy that takes the folder's place is neither written to nor deleted from. A PUT that is under way at the very moment
of the move may still leave one file at the old path, and is not acknowledged.

## Cost

Two `stat` calls for each write, and one for each listed or deleted object. A folder that is mounted again as another device needs a restart of its nodes.

## Review

A second engineer moved the folder's contents instead, with `mv store/* new/`, as one must for a mount point. The node acknowledged twelve more writes, which the moved store lacked.
Now one of `cluster/`, `catalog/` and `data/` must be the same directory too (`folder::tests::nothing_is_done_in_a_folder_whose_contents_are_elsewhere`). That doubles the `stat` calls,
and a node that outlives the replacement of all three must be restarted.
