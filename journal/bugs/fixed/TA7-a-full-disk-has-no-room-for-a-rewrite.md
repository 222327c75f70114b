# TA7: With a rule, a shorter retention frees nothing on a full disk

- **State:** fixed
- **Test:** `folder::tests::an_upload_may_not_take_the_last_bytes_of_a_disk`

Independent testing filled a folder's disk and shortened the retention, as the runbook says. A rule kept a few rows of each file, and writes stayed refused.

**Cause.** Such a file must be written again, and its small remainder was refused like any upload.

**Fix.** What a rule or a purge leaves of a file may take half of the disk's reserve. One that is larger waits until others have made room.

The unit test needs the new code, so it was not seen to fail. The outside script failed before and holds now.
