# N: After a recovery without checkpoints, retries of merged records are doubled

- **State:** fixed
- **Test:** `without_faults_ids_are_archived_before_their_files_are_deleted`, and the simulation's stories with faults, in which no checkpoint may hold ids; `ids_are_archived_before_a_file_that_a_recovery_left_out_is_deleted`, `ids_that_only_a_checkpoint_has_come_back`

## How it showed
A store with short lifetimes merged its flushed files and deleted them. Then `catalog/`, `checkpoints/` and `spare/` were lost, and `stratum recover --keep-all` kept every record once. Five requests that came again were stored again: 3,400 rows for 2,900.

## Cause
A few ids wait up to five minutes of one leader's term before they are written to `ids/`. If their files were deleted sooner, only the catalog and the checkpoint had them.

## Fix
Before a round of deletions, the collector has the ids of those files' versions archived. If that takes over 30 s, it deletes nothing and tries again in the next round. A leader's checkpoints thus hold no ids.
It does the same before it deletes unknown objects, among which are the replaced files that a recovery left out.

## Cost
With lifetimes under five minutes, a round of deletions may write three more segments, twice, and begin a second later. With the defaults the ids are in segments by then anyway.
While nothing can be written under `ids/` or `id-copies/`, no file is deleted, and the leader logs why.

## Review
The fix at first went on after 3 s and left the ids to the checkpoint. That was meant to let a full bucket be emptied, but a round writes its checkpoint first and so deletes nothing there anyway.
A second engineer put that back, and 2 of 60 stories with faults then had ids in a checkpoint, against none. So the simulation now forbids an event that it used to require. That left a recovery from such a checkpoint untested, and it has its own test now.
With real nodes, 62a37f9 left ids in a checkpoint alone, and this build recovered them. It then deleted replaced files while idle, and lost the catalog and the checkpoints. Cut retries of spans, uids and keys were stored once each time.
With every segment unreadable, a retention of 5 s still emptied `data/` and `ids/` in 25 s.
One bug was found and fixed: with a grace under five minutes, the files that a recovery had left out were deleted before their ids were archived, which made 210 rows of 110.
A third engineer saw that test fail in the same way with the wait taken out, and checked in the code that a recovery puts all its ids below its first commit floor, so that the wait covers them.
