# A hanging file of keys stops revocations in silence

- **State:** fixed
- **Test:** `reload::tests::a_read_that_hangs_is_a_failure_until_the_file_is_repaired`

Independent testing saw it in the code. The thread that polls the file also read it, so a network mount that hung stopped the polling, with `stratum_reload_failing` at 0 and the old keys in force for good.

The read now has a thread of its own, and one that takes over 10 s counts as a failed read. From there the rule for a missing file applies.

The test was not run without the fix.
