# XF2: A retry across releases loses lines that a mute or a rule rejected

- **State:** fixed from an old node to a new one, and open the other way
- **Test:** `a_retry_stores_each_line_once_that_release_0_4_joined_otherwise`, end to end

Found by independent testing. The fix of [WD9](fixed/WD9-a-retry-across-the-upgrade-loses-lines.md) caused it, together with the new joining of stack traces. Release 0.4 rejected an `INFO` line and its exception under a mute, and stored a frame that came after a line of the other stream. Once the mute was lifted, the retry at a new node stored neither, and reported nothing.

**Cause.** A stored name stood for all earlier lines of its log as that is joined now, though release 0.4 had made a row of the frame alone.

**Fix.** The name's receipt has the time of the stored row. The name no longer stands for the first lines of the log that are older than that.

**What is open.**

- Lines that share the stored row's time cannot be told apart in this way, and can still be lost.
- A new node rejects an `INFO` line, and stores a stack trace of 2 s later as a log of its own. An old node joins the two, goes by the name of the last line, and leaves out both. Only keeping the old joining until level 4 would prevent that, which was not tried.
