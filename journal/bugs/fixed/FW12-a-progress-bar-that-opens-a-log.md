# FW12: The follower splits a progress bar that opens a log

- **State:** fixed
- **Test:** `cli::follow::evidence::a_progress_bar_that_opens_a_log_is_one_line`

Found by independent testing. A bar that was redrawn 30 times became 30 logs, and a later load added the whole bar.

**Cause.** An unfinished first line with two returns was taken for lines that end in CR. A reader who came after its line feed decided otherwise.

**Fix.** Such a line waits as any unfinished line does: for its line feed, for 256 KiB, or for the file's end. It is split at once only if it begins with a JSON object or a dated line with a level.

**Turned down.** To wait in that case too. A slow log whose lines end in CR would not be shipped for days.

**What remains.** A bar that opens a file, and whose first state has a date and a level and no CR before it, is still split.

The test and the outside script fail with the command of 040acfe7, and pass now.
