# N: The follower passes over a forbidden service's lines for good

- **State:** fixed
- **Test:** `cli::follow::refusals::forbidden_lines_are_stored_once_the_key_is_widened_with_a_restart_or_without`
- **Caused by a fix:** FW4

Found by independent testing. Lines that were refused for their service stayed missing after the key was widened. Release 0.2 stopped at them, and so stored them then.

**Cause.** The position moved past them as if they had been stored.

**Fix.** A file's saved position stays before its first forbidden line, while reading goes on. One line of each forbidden service is tried again in turn. Once one is taken, those files are read again from there, and uids keep the other lines from doubling.

**Turned down.** To keep a deleted file for its forbidden lines. One stray line in each generation would fill the disk. The follower names such a file as it lets it go.

**Cost.** A refused request every 5 s while lines wait, which keeps `StratumDataDropped` firing. A restart sends such a file again from that line.

The test was written with the fix, and was not run without it.
