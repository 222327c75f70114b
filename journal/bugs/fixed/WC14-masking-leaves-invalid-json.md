# WC14: Masking leaves JSON that cannot be parsed

- **State:** fixed
- **Found by:** independent testing of 2d182926
- **Test:** in `mask`, `keys_and_cards_leave_json_valid_and_without_their_values`

**What happened.** A string that ended in `cvv=` lost the comma after it, and a masked number in a list got no quotes.

**The cause.** A closing quote was taken for an opening one. Quotes were added by the look of the masked text.

**The fix.** A value ends with its string. Quotes are added by the structure of the text as it was sent, at any depth of escapes. The names of services keep the old quoting, since stored rows are found by them.
