# N: Masking misses a few notations

- **State:** open
- **Test:** none

Found by [an independent test](../testing-masking.md), on all six inputs.

| setting | sent | why it stays |
|---|---|---|
| the key `cvv` | `"cvv":`, with its value on the next line | Only spaces and tabs may come before a value. Otherwise a key without one would take the next line's first word |
| the key `password` | `userpassword=x` | A key must begin a word, as in `userPassword` or `user_password`. Otherwise `pin` would mask `spin` |
| cards | `trace_id=4111111111111111`, or the same as a `span_id` | The text is masked, but the parser has read the digits as an id, and the columns of ids are not masked |

A pattern covers the first, but for lines that `stratum ingest` sends. Listing the longer name covers the second. The third needs the program to be changed.
