# TY9: Loki's JSON and the bulk API refuse records that fit, if their letters are escaped

- **State:** fixed
- **Test:** `inputs::tests::an_escape_counts_as_the_bytes_that_it_stands_for`

Found by independent testing. A line of 400 KB in Cyrillic, as Python's `json.dumps` writes it, was refused as over 1 MiB. Release 0.2 does the same.

**Cause.** Loki's route counted the bytes as sent, and the bulk API three for any escape beyond ASCII.

**Fix.** Both use one count, which is exact for each escape.

The test was written with the fix. The script that first showed the bug failed before it, and passes now.
