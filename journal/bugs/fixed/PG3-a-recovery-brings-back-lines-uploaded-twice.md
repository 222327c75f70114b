# PG3: A recovery brings back purged lines that were uploaded twice

- **State:** fixed
- **Test:** `accidents::purges::another_upload_of_purged_lines_does_not_take_their_place`

Independent testing had two nodes upload the same keyed lines, which state no time, and purged them before any merge. After `stratum recover` all were back.

**Cause.** A flushed file is known to have been committed by the output that replaced it. One that a purge takes whole has none. So the recovery kept the later upload, whose stamps no tombstone has.

**Fix.** A flushed file all of whose rows a purge has found counts as committed. Its twin then gives way to it by their ids, and the purge takes it again.
To name such files in each commit's copy was turned down: it would not help a store of 0.2.0, or one that has lost those copies.

**Cost.** A recovery reads each purge's tombstones once more.

The test's steps, as a script, fail on 0.2.0. The outside script failed before and holds now.
