# XE7: An open value destroys later logs and frames

- **State:** fixed, and never released
- **Found by:** independent testing
- **Caused by:** the fixes of WC8 and WC13. 2d182926 did not have it
- **Test:** in `mask`, `a_value_takes_neither_frames_nor_logs_with_padded_levels`

**What happened.** After `ERROR Invalid token:`, logs that began with a padded ` INFO` and had no time of their own were stored as `***`. `token = client.fetch(` in a traceback took the frames below it.

**The cause.** Only a time together with a level marked a line as another log, and the search for a `)` passed over frames.

**The fix.** A value's first line may not begin with a level, and that search ends at a frame.

**What it costs.** A secret below its key is missed if its first word is a level in capitals.
