# TR12: The follower holds a rotated file's last line without a line break for an hour

- **State:** fixed
- **Test:** `ingest::follow::files::tests::the_last_line_of_a_rotated_file_waits_only_while_it_has_a_writer`

Found by independent testing. A program's last words had no line break, and its log was renamed to `app.log.1`. The line was not stored after two minutes, where the manual says one.

**Cause.** Only a file that was no longer followed counted as having left its path.

**Fix.** A rotated file that has been idle for a minute gives up its last line too, unless a program may have it open to write, by the signs that a load goes by.

**Turned down.** To send the line after a minute in any case. A program with a buffer that has not reopened its log would have half a line stored, and then the whole.

**Cost.** A look through `/proc` each minute for each such file. The line still waits for the hour where a writer could be hidden, as for another user's file.

The test was written with the fix. The script that first showed the bug holds now.
