# KN3: Late new logs are dropped if each equals some stored row

- **State:** fixed where ids expire, and proved impossible where they are lost
- **Test:** `selection::tests::by_rows::every_new_log_is_stored_and_no_retry_is` in `stratum-dedup`

A known issue, which independent testing reproduced. With `a x b y c` stored, a late block `a b c` got a plain 200 and added nothing.

For ids that expire, the cause and the fix are [those of KN2](../lasting-pairs.md). The test and the outside script failed before, and pass now.

Where both copies of the ids are lost, no rule is right. A stored `a c b` and a stored `a b c` leave the same rows, and a later `a c` must be left out after the first and kept after the second. It is left out, and counted in `partial_success`.
One case there is mended: under a key, any equal row cancelled a log in silence. It now does so only if the block skips no other row of that key, as the retry of a request that has lost a file does not.
