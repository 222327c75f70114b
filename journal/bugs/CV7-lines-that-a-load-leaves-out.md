# CV7: `stratum ingest` leaves out the first lines of a file that equals a known one

- **State:** fixed as far as is possible; the rest is proved impossible
- **Test:** `ingest::file_identity::tests::histories::each_history_stores_what_it_says`

Found by reading the manual's caveats, which name two cases.

**A replica's `app.2.log`, loaded after `app.log` has gone,** was taken for its rotated copy if their timed text was equal. But a copy is born after its text was written. The state now has the time at which a text was first seen to be timed, and a file of such a name that was born before is stored in full.
An inode that the state knows is exempt, since a mirror writes each generation into the same files. A replica's file that is *fetched* later still leaves all that a copy leaves.

**A file that is written over, in the same blocks, with all its text and more** has the inode, birth, blocks, times and bytes of one that has grown. No rule can tell two equal states apart, and to keep both would store every growing log again at every load.
`a_file_that_is_written_over_with_its_text_and_more_counts_as_grown` shows it.

**Turned down.** A notice whenever another inode is taken for a known file. Every ordinary rotation would print it.

The new history was not run without the fix.

**Outcome.** Replaced or grown, the bytes and the inode are the same. The manual states that reading, and `a_file_that_is_written_over_with_its_text_and_more_counts_as_grown` now asserts it.
