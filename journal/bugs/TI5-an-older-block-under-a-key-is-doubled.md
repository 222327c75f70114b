# TI5: A whole block whose ids 0.2 has deleted is doubled if it has a key

- **State:** undecidable
- **Test:** `decide::tests::undecidable::a_block_that_release_0_2_stored_among_the_rows_of_another_of_its_key_is_stored` in `stratum-dedup`
- **Caused by a fix:** KN3

Found by independent testing. Release 0.2 stores a request with a key and two blocks of 50 logs with times in milliseconds, and deletes their ids. After the upgrade each block comes alone under that key, and is stored again.

**Cause.** A row that came under a key has a hash of that key, and none of its block. Only certain times counted as a certain match of such rows.

**Fix.** Under a key, 16 different times are certain too, if no other row of that key and resource lies between them. A block has one resource, so the rows of another were never its neighbours.
The tests were not run against the old code. The outside script failed before and holds now.

**Cost.** For such a retry whole rows are read, in place of two columns.

**What is left** is two blocks of one resource and key whose times take turns. Take one request with the blocks `a c` and `b d`, and another with the one block `a b c d`. They leave the same rows, and 0.2 has deleted the ids that differ.
Under that key, `a c` is then a retry of the first, and new beside the second. So doubt keeps the record.

**Outcome.** [The manual](../../docs/deduplication.md#what-cannot-be-decided) gives both histories, and the test asserts the reading that is taken.
