# IN19: An unchanged retry of lines with certain times is stored twice

- **State:** fixed
- **Test:** `inputs::tests::retries::lines_are_stored_once_only_if_their_times_are_certain`

Found by independent testing. Twenty lines with times to the nanosecond, posted twice, gave forty rows.

**Cause.** Lines had names only under an idempotency key, since an identity may not depend on the parser.

**Fix.** They have the same names, by the request's address and bytes, if the times of its first 256 KiB are certain (`dedup::are_certain`). The parser decides only whether they get names, so another parser can double a retry but never lose a line.

**Cost.** That much of a request without a key is parsed twice, and such lines have an id each for as long as they are kept.

The test failed before the fix and passes after it. So does the script that first showed the bug.
