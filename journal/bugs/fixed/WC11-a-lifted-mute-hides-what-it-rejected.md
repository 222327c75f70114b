# WC11: A lifted mute hides that it rejected logs of later times

- **State:** fixed
- **Found by:** independent testing of 2d182926
- **Test:** in `api`, `a_lifted_mute_is_named_for_the_later_times_of_logs_that_it_rejected`

**What happened.** A search of logs that were dated two hours ahead lacked all 100, and had no `muted` once the mute was lifted.

**The cause.** Lifting cut the range by which answers are warned.

**The fix.** A lifted mute keeps the latest time that it may have rejected: its announced end, or 25 hours after the lifting, since no log is accepted over a day ahead.

**What it costs.** Searches of that service go on naming the mute for that long.
