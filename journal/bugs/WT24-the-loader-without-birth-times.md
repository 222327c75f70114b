# WT24: The loader's tests have not run without birth times

- **State:** the losses are fixed; the double is proved impossible to avoid
- **Test:** `cli::follow::restarts::a_file_that_was_moved_out_of_the_patterns_is_found_without_birth_times`, `without_birth_times_a_file_without_times_that_grew_and_moved_counts_as_new`

Found by a review of the tests. The 38 unit tests of `stratum ingest` were run with a `statx` that hides births, and three failed.

- **One loss.** A replica's `app.2.log` was taken for the rotated `app.log`, since [CV7](CV7-lines-that-a-load-leaves-out.md)'s fix read an unknown birth as a late one. The time of the last change now bounds the birth, and that history holds. A replica that was written to after the first load is still taken for the copy there.
- **Doubles.** Text without times is stored again if it grows and is renamed. Without a birth, that is also what a new file with a reused inode leaves, so it is kept.

The follower's end-to-end tests have since been run in the same way. 41 passed, and five did not.

- Three store a rotated file of recurring text again, and say so. That is the double above.
- So does the test of the kubelet's rotation. Its second file has one line, and so is not timed, when it grows and is renamed. That line was stored twice, without a notice, and none was lost.
- **A loss.** A file that was moved out of the patterns while the follower was down was not followed, since an inode under another name may be a reused one. It now is if it also begins with all the known text. If that text is not timed, it is then stored as a new file.

Two tests preload a library that hides births. The first fails with the former command.

**Outcome.** The same file, or a new one that got its number: the lines are kept. The manual states that reading, and `without_birth_times_a_file_without_times_that_grew_and_moved_counts_as_new` now asserts it.
