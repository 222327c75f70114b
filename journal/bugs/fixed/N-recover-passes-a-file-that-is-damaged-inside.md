# N: `recover` passes an older data file that is damaged inside, and keeps its ids

- **State:** fixed
- **Found by:** a tester of the fix of RC9
- **Test:** `accidents::histories::keep_all_finds_damage_inside_an_older_file`, which was seen to fail with the server of a3c4220e, and `a_plain_recovery_refuses_damage_inside_an_older_file`, which failed on 79a50df0 as a known issue.

## How it showed
`stratum verify` named a damaged file. `stratum recover --keep-all` exited with 0, and the file's records, sent again, got a plain 200 and were not stored.

## Cause
A recovery opened the checkpoint's older files only once one of them was missing or cut short.

## Fix
It reads every file that the checkpoint lists, and treats a damaged one as lost.

## Cost
The plain loss of a catalog now costs a download of the store while every node is stopped. `--recent-only` spares that, and says that it has not looked. Even then a damaged file's records [are not acknowledged](RC1-lost-records-are-acknowledged.md#before-a-recovery).

## Review
A second engineer flipped a bit in a merged file. A plain recovery refused, and `--keep-all` fell back on its inputs and had every record once. Logs without a uid were doubled when they were then sent again, since the ids of those times are forgotten, as the command says.
