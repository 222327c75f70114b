# TM2: Forbidden lines of a file that rotation only moved are not stored when the key is widened

- **State:** open
- **Test:** none yet

Found by independent testing. A log with two lines of a forbidden service was moved out of the follower's patterns, as `olddir` does. The key was widened 66 s later, and the lines were not stored. The follower said that the file had gone. A restart stores them, while the file is still unpacked.

**Cause.** `Tail::is_done` lets go of any file that has left the patterns, despite its forbidden lines, and not only of a deleted one.

**Left to try.** Keep such a file open until it is deleted, emptied or succeeded. That holds one descriptor for each such generation.
