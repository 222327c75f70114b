# N: After a recovery without checkpoints, retries of merged records are doubled

- **State:** fixed
- **Test:** `without_faults_ids_are_archived_before_their_files_are_deleted`

## How it showed
A store with short lifetimes merged its flushed files and deleted them. Then `catalog/`, `checkpoints/` and `spare/` were lost, and `stratum recover --keep-all` kept every record once. Five requests that came again were stored again: 3,400 rows for 2,900.

## Cause
A few ids wait up to five minutes of one leader's term before they are written to `ids/`. If their files were deleted sooner, only the catalog and the checkpoint had them.

## Fix
Before a round of deletions, the collector has the ids of those files' versions archived, and waits up to 3 s for that.

## Cost
With lifetimes under five minutes, a round of deletions may write three more segments, twice, and begin a second later. With the defaults the ids are in segments by then anyway.

## Still open
If the segments cannot be written in that time, the round goes on and the ids are kept in the checkpoint as before, since a full bucket takes nothing until something is deleted. They are forgotten if the catalog and both checkpoints are lost before the archiver succeeds.
