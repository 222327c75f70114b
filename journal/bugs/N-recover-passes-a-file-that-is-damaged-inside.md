# N: `recover` passes an older data file that is damaged inside, and keeps its ids

- **State:** partly fixed
- **Found by:** a tester of the fix of RC9
- **Test:** `accidents::histories::keep_all_finds_damage_inside_an_older_file`; open: `known_issue_a_plain_recovery_does_not_look_inside_older_files`. It was seen to fail with the server of a3c4220e.

## How it showed
`stratum verify` named a damaged file. `stratum recover --keep-all` exited with 0, and the file's records, sent again, got a plain 200 and were not stored.

## Cause
A recovery opened the checkpoint's older files only once one of them was missing or cut short.

## Fix
With `--keep-all` it reads every file that the checkpoint lists, and treats a damaged one as lost.

## Still open
Without `--keep-all` it checks only that the older files are there at their full length, so that the plain loss of a catalog does not cost a download of the store while every node is stopped. Queries that need the damaged bytes fail and name the file.
