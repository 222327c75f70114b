# TI5: A whole block whose ids 0.2 has deleted is doubled if it has a key

- **State:** partly fixed
- **Test:** `selection::tests::by_rows::a_long_run_of_coarse_times_is_certain_under_its_key`; open: `known_issue_a_block_among_the_rows_of_another_of_its_key_is_not`
- **Caused by a fix:** KN3

Found by independent testing. Release 0.2 stores a request with a key and two blocks of 50 logs with times in milliseconds, and deletes their ids. After the upgrade each block comes alone under that key, and is stored again.

**Cause.** A row that came under a key has a hash of that key, and none of its block. Only certain times counted as a certain match of such rows.

**Fix.** Under a key, 16 different times are certain too, if no other row of that key lies between them. The test was not run against the old code.

**What is left** includes the case as it was found, whose blocks have the same times. Their rows look like those of one block, of which a new request under a reused key equals every other log. So doubt keeps the record.
To count only the rows of the block's own resource as lying between would tell most such cases apart. That needs `BlockTimes` to read resources, and was not built.
