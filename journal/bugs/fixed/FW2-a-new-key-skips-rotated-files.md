# FW2: A follower with a new key skips what was rotated under the old one

- **State:** fixed
- **Test:** `cli::follow::restarts::what_was_rotated_is_read_after_a_restart_with_another_key_or_another_pattern`

Found by independent testing. A key was revoked, logrotate ran twice, and the follower was restarted with a new key. 1,000 of 1,200 lines were never sent, and nothing was said.

**Cause.** Positions are rightly kept for each address and key. So were the time of the first start, the list of followed files and the report of missing ones, though those say what the follower is responsible for, wherever it sends.

**Fix.** None of the three depends on the destination now. The marker that release 0.2 left still counts. A changed *pattern* lost the same files, so a rotated file is also followed if it is no older than a file that any follower had at its log's path.

**Cost.** A follower for a second store, with the same patterns and state, also loads the rotated files since the first one's start.

The test and the outside script fail with the command of 040acfe7, and pass now.
