# N: A long file without dates is stored again if it is touched or grows as it is renamed

- **State:** proved: no fix is possible for what is left, and [the manual](../../docs/log-files.md#loading-again) states it
- **Found by:** a tester of 08b98cd
- **Test:** `ingest::file_identity::tests::histories`

## How it showed
20,000 lines made 40,000 rows after `touch app.log` and a rotation, or after `zcat app.log.1.gz > app.log.1` if the archive was then removed. Without times of birth, so did a file that grew and became `app.log.2` or `app-done.log`. c796b1d stores most of these once.

## Cause
An inode under a new name counted only if the file was unchanged or had grown, and [without births](fixed/N-a-reused-inode-is-taken-for-a-rename.md) only under some names. Those conditions protect short text. Long text is presumed to be a copy, but was so only under its own name.

## Fix
It is also presumed to be that of its inode if it has grown or shows a touch, unless the blocks, the notes or, without births, the names show that the inode was used again. The command says when it presumes so.

## Cost
A file that is written over with equal long text, keeps its first block, is read or touched in the tick of its last write, and is then rotated [is taken for a copy](N-equal-openings-of-a-file.md#still-open), as it is without the rotation. `known_issue_a_long_file_that_is_written_over_and_read_in_one_tick_and_rotated_seems_touched` shows that.

## Still open
These leave the same files as [a history with new lines](fixed/N-a-new-long-file-is-taken-for-a-touched-one.md). So they are stored again, and the command says so. Each of the tester's two scripts still fails for one of the last two.
- It is touched and rotated on a file system other than ext4 and XFS, or is read in between.
- Without births, it grows and gets a name that rotation would not give.
- `zcat` has made it, and the archive is removed.

## Review
A second engineer ran 11 histories on three file systems with three releases. The first form of this fix [lost lines in three ways](fixed/N-a-new-long-file-is-taken-for-a-touched-one.md), so it was narrowed, and the tests of the cases above became `known_issue_` tests.

## How it ended
[A file is new unless it is shown to be known](../file-identity.md#a-file-is-new-unless-it-is-shown-to-be-known) since afa2340c, which replaced the rules above. Length is no evidence, so a file that is written over and rotated keeps its lines. One that is touched and rotated leaves the same, and is stored again.
