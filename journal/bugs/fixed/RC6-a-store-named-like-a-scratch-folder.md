# RC6: A store in the temporary folder whose name begins with `stratum-scratch-` is deleted

- **State:** fixed
- **Found by:** an outside tester, finding 8; it repeated on c796b1d
- **Test:** `scratch::tests::only_abandoned_folders_are_removed`. The old code removes the two folders that it expects to stay.

## How it showed
The node deleted its own store as it started, and created an empty one.

## Cause
It removed every unlocked folder with that prefix.

## Fix
A scratch folder holds a marker with its own inode's number, which no copy of it and no other folder has. Only a folder with such a marker is removed, at a start or at the node's exit.
