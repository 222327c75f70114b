# WT24: The loader's tests have not run without birth times

- **State:** partly fixed
- **Test:** none: it takes such a file system

Found by a review of the tests. The 38 unit tests of `stratum ingest` were run with a `statx` that hides births, and three failed.

- **One loss.** A replica's `app.2.log` was taken for the rotated `app.log`, since [CV7](CV7-lines-that-a-load-leaves-out.md)'s fix read an unknown birth as a late one. The time of the last change now bounds the birth, and that history holds. A replica that was written to after the first load is still taken for the copy there.
- **Doubles.** Text without times is stored again if it grows and is renamed. Without a birth, that is also what a new file with a reused inode leaves, so it is kept.

The follower's end-to-end tests have since been run in the same way. 41 passed, and these five, which pass with births, did not. Nothing was changed for them.

- Three store a rotated file of recurring text again, and say so. That is the double above.
- `a_file_that_was_moved_out_of_the_patterns_while_it_was_down_is_read_to_its_end` had not ended after two minutes. By the code that is a loss: without a birth, an inode under another name may be a reused one, so the file is not followed. A pattern for it avoids that.
- `a_containers_log_is_followed_through_its_link_and_the_kubelets_rotation` had not ended either. Its cause was not sought.

The suite has no test of these, since they take a library that is preloaded into the command.
