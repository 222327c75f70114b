# N: A file that `renamecopy` has rotated twice is stored again if it is loaded alone

- **State:** proved: no fix is possible for what is left, and [the manual](../../docs/log-files.md#loading-again) states it
- **Found by:** a reviewer of the loader's fixes, in 3 of 200 random histories; it repeated on 08b98cd
- **Test:** `ingest::file_identity::tests::histories`

## How it showed
`job.log`, without dates, was loaded. logrotate rotated it twice with `renamecopy`, and `job.log.2` was then loaded alone. Its 3 or 300 lines were stored again, and the command said so. They are stored once if `job.log.1` is named in the same run, or if there is a load after each rotation.

## Cause
`job.log.2` was born after the noted file's last write, and was renamed. So is a later file with equal lines, which c796b1d [lost](N-equal-openings-of-a-file.md#a-second-pass), though it stores this one once. Only `job.log.1`, which was never renamed, shows that rotation copies. A run looks at a neighbour only if that begins with the same line.

## Still open
To look at every neighbour would cure this. It was not done, since any `cp job.log job.log.old`, or [a rename in one tick](fixed/N-a-rename-in-one-tick-passes-for-a-copy.md), gives the same sign, and more runs would then lose lines. The loss is the worse.

## How it ended
[A file is new unless it is shown to be known](../file-identity.md#a-file-is-new-unless-it-is-shown-to-be-known) since afa2340c, which replaced the rules above. A copy of text without times leaves what a later generation with equal lines does, and is stored again. A follower sees the rotation, and stores it once.
