# FW10: A restart or a rotation in the repeated hour dates lines an hour early

- **State:** fixed
- **Test:** `cli::follow::origins::the_repeated_hour_is_told_through_a_restart_and_a_rotation`

Found by independent testing. 20 minutes into the second pass of the hour, 2,400 further lines were stored an hour early.

**Cause.** Only the parser that saw the clock go back knew that it had.

**Fix.** After a restart, the lines that are parsed again reach back to before that hour. A file that begins within it is first read as far as the hour's end. It is in the second pass if its clock never goes back, and its last such line is within a minute of the next line or of the file's last write. Loads do the same.

**Turned down.** To keep the pass in the state, where it would have to match the acknowledged position and not the read one. And to choose the instant nearer to the last write, which puts every finished file in the second pass.

**What remains.** A quiet log whose times show neither is still read in the first pass. So is a new file that has no dated line yet when the follower first reads it.

The test and the outside script fail with the command of 040acfe7, and pass now.
