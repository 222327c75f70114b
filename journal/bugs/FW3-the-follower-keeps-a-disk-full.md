# FW3: The follower keeps a full disk full

- **State:** fixed
- **Test:** `ingest::follow::files::tests::a_deleted_file_is_closed_though_the_state_cannot_be_written`

Found by independent testing. A log filled the disk that it shared with `--state-dir`, was stored, and was deleted. Its space never came free.

**Cause.** A file was closed only once its position was saved, which needed the room that closing it would make.

**Fix.** It is closed once it is acknowledged. What is to be saved of it waits in memory, so that its archive is still known and the next start reports no loss.

The outside script failed on 040acfe7, and holds now. The test was not run without the fix.
