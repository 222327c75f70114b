# FW6: A slow `copytruncate` makes the follower store the log again

- **State:** fixed
- **Test:** `cli::follow::evidence::a_copy_is_not_stored_again_however_long_the_truncation_takes`

Found by independent testing. Logrotate took 12 s to sync its copy, and 5,010 lines became 10,010 rows.

**Cause.** After 10 s a copy whose original was still there counted as a replica's file.

**Fix.** A replica's file exists when its lines are written, and a copy is born later. The follower records when it first saw a log's text be timed. A file with that text, under the log's name with a counter or a date, and born after that, takes its label. For text without times the verdict waits while `/proc` shows one program reading the log and writing the copy. Both hold in an `olddir` too, where a copy used not to wait at all.

**Turned down.** A longer wait, which only moves the limit. And waiting without end, which never stores an idle replica's equal lines.

**What remains.** Text without times is stored again if the copy takes over 10 s and the follower may not see logrotate's open files.

The test and the outside script fail with the command of 040acfe7, and pass now.
