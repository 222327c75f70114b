# FW1: A full disk makes the follower store a file again and again

- **State:** fixed
- **Test:** `cli::follow::evidence::a_failed_write_stores_nothing_again`

Found by independent testing. 20 writes that failed with ENOSPC turned 1,010 lines into 21,010 rows.

**Cause.** Linux sets a file's time before the write fails. A new time with the old length was taken for a rewrite with equal text.

**Fix.** For a follower, timed text in the same inode is the same file whatever its time, unless it was seen emptied or its first block has moved. That replaces the follower's guess at what `touch` leaves. The text is hashed again to see that it is equal, except on a full disk.
Text without times can be written again by a job, so it needs other evidence, which a load accepts too: the disk is full, and the file ends with its last block.

**Turned down.** A full disk alone as evidence for text without times. A job that rewrites `backup failed` can do so on a full disk, and its lines would be lost.

**What remains.** Text without times is still stored again if its write fails for a quota, or within a block, as it can where a file system copies on write.

The test and the outside script fail with the command of 040acfe7, and pass now.
