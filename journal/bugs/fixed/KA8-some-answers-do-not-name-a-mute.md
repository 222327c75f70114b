# KA8: Flight and `index/stats` do not name a mute

- **State:** fixed
- **Found by:** independent testing of 2d182926
- **Test:** in `api`, `a_lifted_mute_is_named_for_the_later_times_of_logs_that_it_rejected`, for the header. Flight has none

**What happened.** Their answers could lack rejected logs without a word. A mute also counted the retry of a stored log as rejected, as if it were lost.

**The cause.** Neither reply has a field for warnings, and a mute is judged before any id is looked up.

**The fix.** Loki's replies have the header `Stratum-Muted`, and Flight's messages `muted` in their metadata. The reason for the rejection says that a retry may be stored already.

**What is left.** JDBC and ADBC do not show that metadata, and an answer without rows may be sent before its scan has met the mute.
