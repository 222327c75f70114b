# N: After a recovery without checkpoints, retries of merged records are doubled

- **State:** fixed
- **Test:** `without_faults_ids_are_archived_before_their_files_are_deleted`, and the simulation's stories with faults, in which no checkpoint may hold ids

## How it showed
A store with short lifetimes merged its flushed files and deleted them. Then `catalog/`, `checkpoints/` and `spare/` were lost, and `stratum recover --keep-all` kept every record once. Five requests that came again were stored again: 3,400 rows for 2,900.

## Cause
A few ids wait up to five minutes of one leader's term before they are written to `ids/`. If their files were deleted sooner, only the catalog and the checkpoint had them.

## Fix
Before a round of deletions, the collector has the ids of those files' versions archived. If that takes over 30 s, it deletes nothing and tries again in the next round. A leader's checkpoints thus hold no ids.

## Cost
With lifetimes under five minutes, a round of deletions may write three more segments, twice, and begin a second later. With the defaults the ids are in segments by then anyway.
While nothing can be written under `ids/` or `id-copies/`, no file is deleted, and the leader logs why.

## Review
A second engineer saw the test fail without the fix, and reran the first case, which held. The fix at first went on after 3 s and left the ids to the checkpoint, so a slow bucket or a busy archiver brought the bug back, as the simulation's faults showed.
That was meant to let a full bucket be emptied, but a round writes its checkpoint first and so deletes nothing there anyway. It was removed.
