# TM2: Forbidden lines of a file that rotation only moved are not stored when the key is widened

- **State:** fixed
- **Test:** `cli::follow::refusals::forbidden_lines_outlive_their_files`

Found by independent testing. A log with two lines of a forbidden service was moved out of the follower's patterns, as `olddir` does. The key was widened 66 s later, and the lines were not stored. The follower said that the file had gone. A restart stores them, while the file is still unpacked.

**Cause.** `Tail::is_done` lets go of any file that has left the patterns, despite its forbidden lines, and not only of a deleted one.

**Fix.** Forbidden lines [no longer depend on their file](../N-the-follower-forgets-forbidden-lines.md#they-outlive-their-file). Where the disk has no room for that, a file that has only moved is held open until it is deleted, emptied or succeeded.

With the former command the test was still waiting for the lines after 100 s. The script that first showed the bug holds now.
