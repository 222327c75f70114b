# FW14: `copytruncate` with `compress` doubles lines under a running follower

- **State:** fixed
- **Test:** `cli::follow::evidence::a_copy_and_its_archive_that_are_judged_together_are_one_file`

Found by independent testing. 12 of about 370 rotations of text without dates stored their generation again.

**Cause.** Successors are chosen oldest first, and logrotate dates the archive earlier than the copy that it packs. So the archive became the one successor, and the deleted copy, which the follower held, was new.

**Fix.** An archive is judged after the file of its name without the ending.

The test and the outside script fail with the command of 040acfe7, and pass now.
