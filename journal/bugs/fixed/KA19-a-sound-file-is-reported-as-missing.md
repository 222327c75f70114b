# KA19: A sound file is reported as missing if its disk is mounted again within a read

- **State:** fixed
- **Test:** `folder::tests::a_file_is_not_missing_if_its_folder_was_away_only_during_the_read` in `stratum-store`

One fault run logged a sound file as missing, just as the disk of `data/` was unmounted and mounted again. That run was not repeated, so it is not certain that this was its cause.

**Cause.** A read that failed was believed if the folder was in place afterwards. It may have been away only meanwhile.

**Fix.** Such a read is made again, between two checks. To deceive it the folder must now leave and return twice. A read of a file that is really missing costs a second `open`.
