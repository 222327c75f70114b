# WC6: A key misses a field whose name has brackets

- **State:** fixed
- **Found by:** independent testing of 2d182926
- **Test:** in `mask`, `a_key_matches_in_any_case_of_any_script`

**What happened.** The keys `cvc` and `password` missed the attributes `card[cvc]` and `password[0]`, but not the same names within a text.

**The cause.** Names and texts had two matchers.

**The fix.** One rule, `keys::ends_part`, says what may follow a key. It also masks `cvv_2=731` in a text.
