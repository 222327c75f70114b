# N: A later night's equal long text is taken for a touched, renamed or unpacked file

- **State:** fixed
- **Found by:** a tester of the fix of [a long file that is touched and rotated](../N-a-long-file-that-is-touched-and-rotated.md)
- **Test:** `ingest::file_identity::tests::histories`

## How it showed
A job wrote the same 300 different lines, without times, on two nights. The second night's were left out, and the command said that it took them for a copy. 08b98cd keeps them.

| the second file | passed for | now |
|---|---|---|
| overwrote the first and was rotated, on tmpfs or bindfs | the first, touched | it must have grown, or show a touch: the same birth and first block, and equal times of access and of write |
| was `job-eu.log`, and had the inode of a deleted `job.log` where there are no births | the first, renamed | only rotation's names count there |
| was made by `copytruncate` as `job.log.1`, after `job.log.1.gz` had been sent away | what `zcat` makes | that rule is deleted |

## Cause
Each rule presumed a copy where both histories leave the same files.

## Cost
[The other histories](../N-a-long-file-that-is-touched-and-rotated.md#still-open) are stored again, as by 08b98cd, and the command says so.

## How it ended
[A file is new unless it is shown to be known](../../file-identity.md#a-file-is-new-unless-it-is-shown-to-be-known) since afa2340c, which replaced the rules above. The history is still tested.
