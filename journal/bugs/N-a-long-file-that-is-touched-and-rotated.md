# N: A long file without dates is stored again if it is touched or grows as it is renamed

- **State:** partly fixed
- **Found by:** a tester of 08b98cd
- **Test:** `ingest::identity::tests::rewrites::a_long_file_may_be_touched_and_then_rotated`, `without_births_long_text_stays_with_its_inode_unless_the_names_rule_that_out`, which fail with the rules of 08b98cd; open: `known_issue_a_long_file_that_is_touched_and_read_and_rotated_is_stored_again`, `known_issue_without_births_a_file_without_dates_that_grows_and_gets_any_name_is_stored_again`, `known_issue_what_zcat_makes_of_a_file_without_dates_is_stored_again_if_the_archive_is_removed`

## How it showed
20,000 lines made 40,000 rows after `touch app.log` and a rotation, or after `zcat app.log.1.gz > app.log.1` if the archive was then removed. Without times of birth, so did a file that grew and became `app.log.2` or `app-done.log`. c796b1d stores most of these once.

## Cause
An inode under a new name counted only if the file was unchanged or had grown, and [without births](N-a-reused-inode-is-taken-for-a-rename.md) only under some names. Those conditions protect short text. Long text is presumed to be a copy, but was so only under its own name.

## Fix
It is also presumed to be that of its inode if it has grown or shows a touch, unless the blocks, the notes or, without births, the names show that the inode was used again. The command says when it presumes so.

## Cost
A file that is written over with equal long text, keeps its first block, is read or touched in the tick of its last write, and is then rotated [is taken for a copy](N-equal-openings-of-a-file.md#still-open), as it is without the rotation. `known_issue_a_long_file_that_is_written_over_and_read_in_one_tick_and_rotated_seems_touched` shows that.

## Still open
These leave the same files as [a history with new lines](N-a-new-long-file-is-taken-for-a-touched-one.md). So they are stored again, and the command says so. Each of the tester's two scripts still fails for one of the last two.
- It is touched and rotated on a file system other than ext4 and XFS, or is read in between.
- Without births, it grows and gets a name that rotation would not give.
- `zcat` has made it, and the archive is removed.

## Review
A second engineer ran 11 histories on three file systems with three releases. The first form of this fix [lost lines in three ways](N-a-new-long-file-is-taken-for-a-touched-one.md), so it was narrowed, and the tests of the cases above became `known_issue_` tests.
