# WT24: The loader's tests have not run without birth times

- **State:** partly fixed
- **Test:** none: it takes such a file system

Found by a review of the tests. The 38 unit tests of `stratum ingest` were run with a `statx` that hides births, and three failed.

- **One loss.** A replica's `app.2.log` was taken for the rotated `app.log`, since [CV7](CV7-lines-that-a-load-leaves-out.md)'s fix read an unknown birth as a late one. The time of the last change now bounds the birth, and that history holds. A replica that was written to after the first load is still taken for the copy there.
- **Doubles.** Text without times is stored again if it grows and is renamed. Without a birth, that is also what a new file with a reused inode leaves, so it is kept.

The follower's end-to-end tests were not run so.
