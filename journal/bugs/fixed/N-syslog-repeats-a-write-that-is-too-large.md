# N: Syslog would try a write that is too large for ever

- **State:** fixed
- **Test:** `inputs::syslog::tests::a_write_that_is_too_large_is_divided_and_keeps_its_order`

Found by looking for the mistake of [AX1](AX1-one-line-stops-syslog-under-a-limited-key.md) elsewhere. Every refusal was tried again, and a 413 can never pass. Now that JSON behind a header is read, its fields can take a hundred times its bytes. It was not shown on a node.

**Fix.** Such a write is divided. One message that is too large by itself is counted and logged.

The test was written with the fix, and was not seen to fail.
