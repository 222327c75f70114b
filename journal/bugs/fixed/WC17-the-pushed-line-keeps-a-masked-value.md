# WC17: Loki's pushed line keeps a value that its body has lost

- **State:** fixed
- **Found by:** independent testing of 2d182926
- **Test:** `removal::masking::notations::a_value_takes_the_logs_below_it_on_every_input_and_no_others`

**What happened.** Docker's lines of an indented value got the body `***`, but LogQL returned the value.

**The cause.** Only the body was masked.

**The fix.** The marks of a body go back to where its message is written in `stratum.pushed_line`.
