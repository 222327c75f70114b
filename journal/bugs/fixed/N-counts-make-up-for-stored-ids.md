# N: A file can name other ids than its commit added

- **State:** fixed
- **Test:** `file_ids::tests::the_id_of_a_count_does_not_make_up_for_one_that_was_stored`
- **Caused by a fix:** the ids that count a repeated log without a time

A lead of independent testing, from reading the code. It was not seen on a real node.

**Cause.** A file lists the ids of its commit only if they are not just those of its requests, which it told by their number. The ids of counts are in a commit and not among those. So as many of them as there were stored ids made the numbers equal.
A new registrar that read such a file then lacked the counts, so a cut retry could double a repeated log.

**Fix.** A file with a count always lists them. The test fails without that.
