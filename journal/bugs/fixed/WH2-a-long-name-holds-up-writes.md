# WH2: A long field name holds up a masking tenant's writes

- **State:** fixed
- **Found by:** independent testing of 2d182926
- **Test:** in `mask`, `a_text_that_opens_values_without_end_is_masked_in_bounded_time`, which would run for minutes, and has no timer

**What happened.** An attribute named `pinpinpin…x`, of 900 kB, took 10 s of a core.

**The cause.** The next dot was sought anew from each occurrence of the key.

**The fix.** What follows a key is judged from a bounded number of bytes.
