# N: A long file without dates is stored again if it is touched or grows as it is renamed

- **State:** fixed
- **Found by:** a tester of 08b98cd
- **Test:** `ingest::identity::tests::rewrites::a_long_file_may_be_touched_and_then_rotated`, `without_births_long_text_stays_with_its_inode_unless_the_names_rule_that_out`, `long_text_may_be_unpacked_in_place_of_its_archive_but_not_rotated_there`, which fail with the rules of 08b98cd

## How it showed
20,000 lines made 40,000 rows after `touch app.log` and a rotation, or after `zcat app.log.1.gz > app.log.1` if the archive was then removed. Without times of birth, so did a file that grew and became `app.log.2` or `app-done.log`. c796b1d stores most of these once.

## Cause
An inode under a new name counted only if the file was unchanged or had grown, and [without births](N-a-reused-inode-is-taken-for-a-rename.md) only under some names. Those conditions protect short text. Long text is presumed to be a copy, but was so only under its own name.

## Fix
It is also presumed to be that of its inode, unless the blocks, the notes or, without births, the names show that the inode was used again. A file that was never renamed may be the unpacked copy of an archive that is gone. The command says when it presumes so. The tester's two scripts failed on 08b98cd, and pass.

## Cost
A file that is overwritten with equal long text [is taken for a copy](N-equal-openings-of-a-file.md#still-open) where its blocks do not show that. That now holds after a rotation too.
