# FW8: The follower misses rotated files while the log itself is absent

- **State:** fixed
- **Test:** `cli::follow::restarts::what_was_rotated_is_read_though_its_log_is_absent`

Found by independent testing. After logrotate's `nocreate`, a restarted follower said "No file matches yet" and left `job.log.1` unsent.

**Cause.** Rotated files were sought only beside matches that exist.

**Fix.** A pattern also yields the absent names of which rotated files are left, by the one function that says what a rotated name is (`logs_rotated_to`). Links are followed step by step, so one whose target is absent still leads to that target's rotated files.

The test and the outside script fail with the command of 040acfe7, and pass now.
