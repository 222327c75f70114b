# N: After `cluster/` was copied back, emptying `probe/` stops all writes

- **State:** fixed
- **Found by:** a reviewer of [the spare anchor](../N-endpoint-pointed-at-a-copy.md), by reading
- **Test:** `accidents::lifecycle::a_cluster_folder_that_was_copied_back_does_not_make_the_bucket_a_copy`, `anchor::tests::a_renewed_spare_misleads_nobody_and_still_gives_a_copy_away`

## How it showed

`cluster/` was put back from a backup under a running node, which went on. When `probe/` was emptied, however much later, the node said that its bucket was a copy, and refused writes until it was restarted.

## Cause

The spare anchor had its old bytes and a new time. It was read only once the main one was gone, and by then that is just what a copy without `probe/` looks like.

## Fix

Once a minute the leader reads the spare. If that has changed, and the main anchor then has not, it writes a spare with new bytes. Other bytes are no evidence, so standbys are not misled either.

If both accidents fall within that minute, no request can tell the bucket from such a copy, and the node refuses it as it should.

## Cost

A GET a minute.

## Evidence

On 08b98cd, with 12 s between the two accidents, every write got a 503 that said "it is a copy of the store".

## Review

A second engineer put the spare back once and twice, and deleted it, under three nodes, and then emptied `probe/`. Writes went on, and an untouched spare was left alone through a takeover.
A standby did not read the renewed spare until it needed it, so a later copy that lacked `probe/` was refused by the leader, but not by that standby.
Now every node that may lead reads the spare once a minute, and learns its new bytes while the main anchor is in place (`anchor::tests::a_standby_learns_a_renewed_spare`).
