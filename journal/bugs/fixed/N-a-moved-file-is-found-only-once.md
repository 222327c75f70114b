# N: A file that was moved out of the patterns is found by one start only

- **State:** fixed
- **Test:** `cli::follow::restarts::a_file_that_was_found_outside_the_patterns_is_found_again_while_it_has_unsent_lines`

Found by reading [CV8](../CV8-what-the-follower-loses.md)'s fix. A follower found `app.1.log` by its inode, and was stopped again before the store was back. The next start never read that file's last lines, and said nothing. Release 0.2 does not find the file at all.

**Cause.** A start sought only the files that were no longer at their recorded paths, and the first start had recorded the new one.

**Fix.** It seeks every file with unsent lines.

With the former command the test was still waiting for that line after 200 s.
