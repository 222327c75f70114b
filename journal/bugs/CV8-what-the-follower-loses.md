# CV8: The follower loses files that only it held, or that were moved out of its patterns

- **State:** partly fixed
- **Test:** `cli::follow::restarts::a_file_that_is_deleted_in_an_outage_outlives_the_follower`, `known_issue_a_generation_outside_the_patterns_that_it_never_opened_is_missed`

Found by reading the manual's caveats. A file that was deleted during an outage lived only in the follower's descriptor, and went with the process. A file that was renamed to `app.1.log` or into an `olddir` while the follower was down was not read to its end.

**Fix.** Once a request has waited for 2 s, and when the follower stops, each deleted file with unsent lines is copied to the state's folder. The whole file is, since a uid covers all the text before its line. The next follower sends the copy under the file's label.
At its start it also looks for each unfinished file's inode in that file's folder and those below (`a_file_that_was_moved_out_of_the_patterns_while_it_was_down_is_read_to_its_end`).

**Turned down.** To follow every name that rotation could give. `app.2.log` may be another program's, which the patterns leave out on purpose.

**What remains.**

- A file that is deleted while no follower runs cannot be read by anyone. Neither can what `copytruncate` cuts off.
- A generation outside the patterns that no follower ever opened, or that was packed, needs a pattern.
- A kill before the copy is whole, or a disk without room for it, still loses the file. The next start names it.
- Refused lines are passed over, and the follower has no metrics to count them.

Both tests fail with the command of 040acfe7, and pass now.

**No fix exists for the first two.** A deleted file leaves nothing. An `app.1.log` that no follower opened has the same name, inode and times whether rotation made it or a program that the patterns leave out.
