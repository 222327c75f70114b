# WC15: A key beyond ASCII matches only in its listed case

- **State:** fixed
- **Found by:** independent testing of 2d182926
- **Test:** in `mask`, `a_key_matches_in_any_case_of_any_script` and `the_largest_setting_compiles`

**What happened.** `пароль` missed `Пароль`.

**The cause.** Only ASCII was folded.

**The fix.** Texts and keys are folded in every script, with a map back to the written bytes. `(?i)` would have missed Turkish `ŞİFRE`, and could have made a stored setting too large to compile.

**What it costs.** A tenant with such a key has each text beyond ASCII searched twice.
