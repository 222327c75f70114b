# WD6: A recovery without `commits/` revives a lifted mute

- **State:** fixed
- **Found by:** independent testing of 2d182926
- **Test:** `accidents::mutes::a_recovery_that_lacks_the_last_commit_lifts_every_mute_and_says_so`

**What happened.** The service's new logs were rejected for the rest of the mute's day, and the command did not say so.

**The cause.** The last checkpoint's mutes were taken as they were.

**The fix.** Without the last commit, every mute is lifted and named. In doubt, the choice that loses no log is taken, as for the retention.
