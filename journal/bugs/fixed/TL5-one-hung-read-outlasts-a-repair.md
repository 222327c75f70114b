# TL5: After one read of the keys hangs, a repair is not seen

- **State:** fixed
- **Test:** `reload::tests::a_read_that_hangs_is_a_failure_until_the_file_is_repaired`
- **Caused by a fix:** [that of a hanging file of keys](N-a-hanging-file-of-keys-stops-revocations.md)

Independent testing put a sound file in place of one whose read hung. The node went on refusing every key, since all later polls waited for that read.

Each poll now opens the path anew, on a thread of its own. While reads hang the timeout doubles up to five minutes, so a dead mount leaves 288 threads a day.
