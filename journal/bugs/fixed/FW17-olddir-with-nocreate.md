# FW17: `olddir` with `nocreate` makes the follower store each generation twice

- **State:** fixed
- **Test:** `cli::follow::evidence::an_archive_in_another_folder_is_known_while_the_log_is_absent`

Found by independent testing. 1,500 lines became 3,000 rows.

**Cause.** Another folder counted as the log's archive only while the log had a file at its path. That is how a load tells rotation from another machine's folder.

**Fix.** A follower that saw the log leave needs no such sign, if the archive was born by then or has kept the log's last write.

The test and the outside script fail with the command of 040acfe7, and pass now.
