# N: The follower passes over a forbidden service's lines for good

- **State:** partly fixed; the rest is no bug
- **Test:** `cli::follow::refusals::forbidden_lines_are_stored_once_the_key_is_widened_with_a_restart_or_without`
- **Caused by a fix:** FW4

Found by independent testing. Lines that were refused for their service stayed missing after the key was widened. Release 0.2 stopped at them, and so stored them then.

**Cause.** The position moved past them as if they had been stored.

**Fix.** A file's saved position stays before its first forbidden line, while reading goes on. One line of each forbidden service is tried again in turn. Once one is taken, those files are read again from there, and uids keep the other lines from doubling.

**Turned down.** To keep a deleted file for its forbidden lines. One stray line in each generation would fill the disk. The follower names such a file as it lets it go.

**Cost.** A refused request every 5 s while lines wait, which keeps `StratumDataDropped` firing. A restart sends such a file again from that line.

The test was written with the fix, and was not run without it.

## They outlive their file
That fix still lost them to rotation, where release 0.2 held the file. Now the refused lines themselves are appended to a file in the state's folder, compressed, and synced before the position moves on. They are sent again at each start, and whenever a sample is taken. What is still forbidden goes into a new file, and only then is the old one deleted.
So a stray line costs its own bytes, and not its generation's. `forbidden_lines_outlive_their_files` shows it, across a deletion, two restarts and a new key.

**Cost.** A sync for each request with such lines. A service that is left out on purpose fills up to half of the free space, until its lines expire. Beyond that they wait in their files, as above: a finite disk cannot hold them for ever, and to stop would lose the allowed lines instead. `forbidden_lines_without_room_wait_in_their_file_and_its_deletion_is_reported` shows that, and that a file which has only moved loses none.

**Outcome.** Any queue is finite, and the loss is reported. The manual states that reading, and `forbidden_lines_without_room_wait_in_their_file_and_its_deletion_is_reported` now asserts it.
