# XF1: A retry across releases doubles lines that are now joined otherwise

- **State:** fixed for a single line with a time finer than a millisecond, and open otherwise
- **Test:** `a_retry_stores_each_line_once_that_release_0_4_joined_otherwise`, end to end

Found by independent testing. The fix of [WD9](fixed/WD9-a-retry-across-the-upgrade-loses-lines.md) caused it, together with the new joining of stack traces. Release 0.4 joined a trace to another pod's line, or to a line of 2 s before. An unchanged retry at a new node stored that line again.

**Cause.** The request's id now covers every line, so that of release 0.4 is not found. That release named only the last line of each log. The log that began a stored row was sought only before the name, and only with the row's level.

**Fix.** A log of one line is also taken as stored if a stored name's row has its time, that time is finer than a millisecond, and no other line of the request has it.

**What is open.** With a coarser or a shared time the line may be one that was rejected, so it is stored, and may be a double. So is a log of several lines, and another writer's line within the old row.
