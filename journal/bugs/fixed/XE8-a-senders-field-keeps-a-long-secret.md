# XE8: A sender's field keeps a long secret that its body loses

- **State:** fixed, and never released
- **Found by:** independent testing
- **Caused by:** the fix of WC1. 2d182926 did not have it
- **Test:** in `mask`, `a_senders_field_loses_a_long_secret_that_its_body_loses`

**What happened.** The body `the reset code is Xk9…` was masked, and its attribute `code` was not. Nor was an item of a list, or a field of a body that was no UTF-8.

**The cause.** Only a whole masked run, or the second of its two words, counted as a secret. Lists and bytes were passed over.

**The fix.** Each word and each string of a masked run counts, from eight bytes on. Items of lists and bytes are compared too.

**What it costs.** An attribute that equals a long word of a masked text by chance is masked.
