# CV8: The follower loses files that only it held, or that were moved out of its patterns

- **State:** fixed by a redesign; a file that is deleted while no follower runs is beyond any shipper
- **Test:** `cli::follow::sweep::rotation_to_other_names_loses_no_line_in_silence_and_ships_no_neighbour`, `cli::follow::restarts::a_file_that_was_moved_out_of_the_patterns_while_it_was_down_is_read_to_its_end`

Found by reading the manual's caveats. A file that was deleted during an outage lived only in the follower's descriptor, and went with the process. A file that was renamed to `app.1.log` or into an `olddir` while the follower was down was not read to its end.

**Fix.** Once a request has waited for 2 s, and when the follower stops, each deleted file with unsent lines is copied to the state's folder. The whole file is, since a uid covers all the text before its line. The next follower sends the copy under the file's label.
At its start it also looks for each unfinished file's inode in that file's folder and those below (`a_file_that_was_moved_out_of_the_patterns_while_it_was_down_is_read_to_its_end`).

**Turned down.** To follow every name that rotation could give. `app.2.log` may be another program's, which the patterns leave out on purpose.

**Later generations.** That they cannot be told from another program's file was only half true. If the followed file has become `app.2.log`, then that is how its log is rotated, and another program's `app.1.log` would be written over. So the follower also reads the later files beside it whose names differ only in the numbers that rotation added, and in their packing.
A followed file that was packed, as Logback and Log4j do, is found by its text, if that is timed and the archive's name extends the log's. With the former command the test of that was still waiting for its lines after 200 s. The test of a moved file had such an `app.2.log` as another program's; it now has `app-2.log` and `job.2.log`.

**What remains.**

- A file that is deleted while no follower runs cannot be read by anyone. Neither can what `copytruncate` cuts off.
- Generations outside the patterns need a pattern if the followed file is not found: it was deleted, empty, copied by `copytruncate`, moved further than one folder down, or packed without times.
- The copies and the moved files are sought only by a follower with the same patterns.
- A kill before the copy is whole, or a disk without room for it, still loses the file. The next start names it.
- Refused lines are passed over, and the follower has no metrics to count them.

The tests of a deleted and of a moved file fail with the command of 040acfe7, and pass now.

**No fix exists for a deleted file,** which leaves nothing. And once the followed file has gone, an `app.1.log` that no follower opened has the same name, inode and times whether rotation made it or a program that the patterns leave out.

**Outcome.** The search for later generations and archives is deleted: [the follower ships what its patterns name](../following-by-patterns.md), and asks for a pattern at the first rotation that leaves them. The neighbour's `app.2.log` is back in its test.

**A log that was always empty** was still lost in silence, since the load state knows a file by its text. The follower now keeps the inodes of its empty logs beside that state. The next one reads such a file where it has moved, or asks for a pattern (`a_log_that_was_always_empty_is_found_or_named_too`).
They are no records of the state itself, since empty text is the start of every file, and would be evidence for any. A log that was absent leaves nothing to remember, and `copytruncate` leaves an empty log's inode in its place. So those two still get no warning.
