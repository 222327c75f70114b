# N: Syslog joins a message that ends in a NUL with a counted one after it

- **State:** fixed
- **Test:** `inputs::syslog::frames::tests::a_nul_ends_a_message_before_a_counted_one`

Independent testing left it as a lead. It takes both framings on one connection, as behind a relay that copies bytes.

**Cause.** A NUL ended a message only before a priority, or a pause.

**Fix.** It also does before a count and a priority. A NUL before a mere number is still part of the text.
`fuzz_frames` then showed that a length without a priority could reach across such a NUL or not, depending on where the reads ended. It now may not, as with a line break.

The test was written with the fix, and was not run without it.
