# XC6: A backup forgets a last change of a setting that a leader would complete

- **State:** fixed, but for the start of a purge
- **Test:** `accidents::put_back::a_backup_has_the_change_of_a_setting_that_only_the_last_commit_has`, end to end

Found by independent testing. Masking was confirmed, the node was killed, and `catalog/` and `watermark/` were put back from just before. `stratum backup` exited with 0, and the restored store kept card numbers in the clear.

**Cause.** A backup of a store without a leader completes the last commit's copy itself, but took only the commits of files from it.

**Fix.** It also applies changes of the retention, the masking and the mutes. A purge that began in that version is still left out. The manual says to back up again once a purge is `erased`, and that takes a leader.
