# TL4: While each read of the keys takes 5 s, no revocation applies

- **State:** fixed
- **Test:** `reload::tests::a_read_that_hangs_is_a_failure_until_the_file_is_repaired` covers a hang; only the tester's script has slow reads
- **Caused by a fix:** [that of a hanging file of keys](N-a-hanging-file-of-keys-stops-revocations.md)

Independent testing found a revoked key still working after two minutes, with nothing logged.

A read failed after 2 s, and its late answer went to the next poll. So polls alternated, and neither outcome ever stood still. A read now has 10 s, a late answer is thrown away, and a hang counts as a failure at once.
