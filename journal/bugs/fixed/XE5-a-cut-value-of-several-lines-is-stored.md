# XE5: A cut value of several lines is stored in the clear

- **State:** fixed, and never released
- **Found by:** independent testing
- **Caused by:** the fixes of WC12 and WC13. 2d182926 did not have it
- **Test:** in `mask`, `a_value_that_was_cut_takes_the_rest_of_its_text_up_to_a_stack_trace`

**What happened.** Of a private key in a log that its writer had cut, only the `BEGIN` line was masked. `body<password>abc` and a value below `password=` were not masked at all.

**The cause.** What was never closed ended with its line, any tag after a word was a type, and nothing followed `=` on a later line.

**The fix.** It takes the rest of its text or string, up to a stack frame or another log. A type has no content right after it. Within one text, a value may stand below `=`. Two assertions of the old rules were replaced.

**What it costs.** `token: { at 0` takes the later lines of its message, though not its stack trace.
