# WC5: A key's value is stored from its first double quote on

- **State:** fixed
- **Found by:** independent testing of 2d182926
- **Test:** in `mask`, `a_value_ends_outside_what_it_opens`

**What happened.** `cvv: Some("731")` was stored as `cvv: ***"731")`.

**The cause.** Any quote was taken for the end of a JSON string around the text.

**The fix.** Strings are found first, and each is read as a text of its own. Within one, a value goes on through the quotes and brackets that it opens.
