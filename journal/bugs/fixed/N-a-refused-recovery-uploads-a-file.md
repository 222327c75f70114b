# N: A recovery that refuses has uploaded a file

- **State:** fixed
- **Test:** `simulation::seeds::the_invariants_hold_while_files_travel_with_their_commits`, which failed on seed 47 with "a refusal changed the store"

## Cause
A small file travels inside its commit, and the leader uploads it. If the leader dies between, only the copy of that commit holds the file. A recovery uploaded it first, so as to find it in its listing, and judged the store afterwards. Deleting it again on a refusal would delete a live file.

## Fix
The recovery lists and opens such files from the copy, as `verify` and `backup` do, and uploads them once it has decided to go on.
The deciding is now apart (`recover::decision`). It is given no bucket, and only a view of the data files that cannot write. The half that writes needs its `Decision`.
