# XE2: A quoted password that begins with punctuation is stored whole

- **State:** fixed, and never released
- **Found by:** independent testing
- **Caused by:** the fix of WC2, WC5 and WC12, which rewrote how a value ends. 2d182926 did not have it
- **Test:** in `mask`, `a_quote_that_seems_to_end_a_string_may_open_a_value`

**What happened.** `query='UPDATE users SET password='>Xk9' WHERE id=5'` was stored unmarked, as was one random password in nine. `password=a[1],Xk9` kept its end.

**The cause.** The value's first quote passed for the end of the string around its key. And any closed bracket before punctuation ended a word.

**The fix.** That quote opens a value too, unless what follows is JSON or reads well as the text after a string (`Layer::may_open`). A bracket ends a value only if it also began it, and not after `=`.

**What it costs.** `a="token:" b=5" disk` loses `b=5`, as it did in 2d182926.
