# N: A counted message of syslog without a priority is joined to those after it

- **State:** fixed
- **Test:** `inputs::syslog::frames::tests::a_counted_message_may_lack_its_priority`
- **Caused by a fix:** PR4

Found by independent testing. Release 0.2 took a length before any `<`, so it framed `7 <info>a`. It framed no message without that sign.

**Cause.** Only a whole priority told a length from a line's number.

**Fix.** A length also counts after a counted message, or before a connection's first `<`, if it is reached within the line. So a number can still swallow no other line.

A connection that never sends a `<` is read as lines, as in 0.2: `2 ok` is both a counted `ok` and a line.

The test was written with the fix, and was not run without it.
