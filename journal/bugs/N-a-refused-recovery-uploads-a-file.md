# N: A recovery that refuses has uploaded a file

- **State:** open
- **Test:** `simulation::seeds::the_invariants_hold_while_files_travel_with_their_commits` fails on seed 47, with "a refusal changed the store".

By reading: `recover_in` calls `redo_logged_files` before it judges the store. So a file that only the copy of the last commit holds is in the bucket after a refusal, though the runbook says that nothing has changed.

Deleting it again would delete a live file. The recovery should instead list and open such files from the copy, as `verify` and `backup` do, and upload them only once it has decided to write.
