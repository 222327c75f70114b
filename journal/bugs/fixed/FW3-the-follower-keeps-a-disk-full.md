# FW3: The follower keeps a full disk full

- **State:** fixed
- **Test:** `ingest::follow::files::tests::a_deleted_file_is_closed_though_the_state_cannot_be_written`

Found by independent testing. A log filled the disk that it shared with `--state-dir`, was stored, and was deleted. Its space never came free.

**Cause.** A file was closed only once its position was saved, which needed the room that closing it would make.

**Fix.** It is closed once it is acknowledged. What is to be saved of it waits in memory, so that its archive is still known and the next start reports no loss.

The outside script failed on 040acfe7, and holds now. The test was not run without the fix.

**The same mistake at a start.** A follower that started on the full disk could identify no file, so it sent nothing, and held the deleted log for ever. A file now goes ahead without a commit if its label is already saved, or if it is deleted, so that no later follower can meet it.
A trial on a tmpfs of 4 MiB showed both, before and after. The suite has no test of this case, which needs a mount.
