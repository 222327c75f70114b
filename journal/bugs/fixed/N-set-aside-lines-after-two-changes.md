# N: Set-aside lines stay unsent after a follower's key and then its patterns have changed

- **State:** fixed
- **Test:** `ingest::follow::set_aside::tests::a_segment_is_found_after_the_key_and_then_the_patterns_have_changed`

Independent testing left it as a lead. [Forbidden lines](../N-the-follower-forgets-forbidden-lines.md) stay in the folder of the key under which they were refused. A follower with a new key finds them by its patterns, and with new patterns too it no longer did.

**Fix.** A follower that finds another key's lines notes its patterns in its own folder, and goes on looking under all that are noted there.

If both change at one restart, it is any other tenant's follower for all that the state shows, and must not be given those lines. They stay on the disk, and one start with the old patterns sends them.

The test was written with the fix, and was not run without it.
