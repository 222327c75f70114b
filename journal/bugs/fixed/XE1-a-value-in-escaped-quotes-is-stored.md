# XE1: A value in escaped quotes is stored from its first space

- **State:** fixed, and never released
- **Found by:** independent testing
- **Caused by:** the fix of WC2, WC5 and WC12, which rewrote how a value ends. 2d182926 did not have it
- **Test:** in `mask`, `a_value_in_escaped_quotes_ends_at_its_close`

**What happened.** `password=\'correct horse\'` in Python's repr, or in a string that was cut, kept all but its first word.

**The cause.** The outer layer read the value as a bare word, and the layer with the escapes read took it for known. Quotes of the other kind also divided an escaped text.

**The fix.** A value that begins with an escaped quote is left to the layer that reads that quote. That layer reads other values again, and both readings are masked. Between two escaped quotes, those of the other kind begin no string.

**What it costs.** Such a stretch is read twice. A plain `"` within a value in `\"`, which no encoder writes, can still end it early.
