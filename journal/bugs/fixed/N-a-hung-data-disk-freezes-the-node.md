# N: While the mount of `data/` hangs, so does the whole node

- **State:** fixed
- **Found by:** a tester of the fix of [an unmounted `data/`](N-an-unmounted-data-disk-takes-writes.md), on real processes
- **Test:** `folder_hang::tests::a_disk_that_hangs_holds_up_only_the_requests_to_the_folder`. It was not run without the fix, but the case below was, and failed

## How it showed

`data/` was a FUSE mount whose server was paused. With no writes at all, `/ready` hung, and soon `/metrics` and `/api/v1/status` too. Before that fix only writes could do this.

## Cause

Every check of the folder asked for the mark on that disk, on a thread of the runtime. So did each upload for the disk's free room.

## Fix

If `data/` lies elsewhere, requests ask on threads that may block, 16 at a time (`store/src/folder_hang.rs`). Elections and `/ready` keep one look under way, wait 50 ms for it, and otherwise go by the one before.
After 10 s without an answer the node is not ready, gives up the lead and refuses uploads. A plain folder is checked as before.

## Cost

While the disk hangs, the catalog is not written, so queries that need a leader fail. A node that starts meanwhile waits for the disk.
