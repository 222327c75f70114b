# WB2: A mute that is over rejects logs again when the bucket's clock goes back

- **State:** fixed
- **Found by:** independent testing of 2d182926
- **Test:** `accidents::mutes::a_mute_goes_by_the_clock_by_which_it_is_listed`

**What happened.** An ended mute gave final 400s again. With the bucket's clock ahead, a listed one rejected nothing. This also explains a retry that an earlier fault run saw rejected as muted.

**The cause.** Mutes were set and listed by the time of queries, but applied by the bucket's.

**The fix.** They are applied by the time of queries too.
