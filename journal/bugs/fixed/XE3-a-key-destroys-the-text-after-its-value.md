# XE3: A key destroys the text after its value

- **State:** fixed, and never released
- **Found by:** independent testing
- **Caused by:** the fix of WC2, WC5 and WC12, which rewrote how a value ends. 2d182926 did not have it
- **Test:** in `mask`, `a_value_does_not_take_the_close_of_what_is_around_it`

**What happened.** A token in a URL took the rest of compact XML or of escaped JSON. `User(password=ab(cd, amount=5)` lost its amount, and `token: Unexpected { at 5` its line.

**The cause.** `/>` and a full stop set off no string, and an escaped quote ended no word. A bracket within a word took any close for its own.

**The fix.** Those end a string now. A bracket within a word leaves a close to the bracket around it, if that has no other, unless it follows a type and begins as an object does. An unclosed brace after a type must begin with a field.

**What it costs.** In a line that was cut after it, `User(card=of(Ann, 1227)` is read as such a password, and keeps `1227`, as in 2d182926.
