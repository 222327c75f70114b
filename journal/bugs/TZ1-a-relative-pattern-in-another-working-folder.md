# TZ1: A follower with a relative pattern forgets its copies in another working folder

- **State:** open
- **Test:** `cli::follow::restarts::known_issue_a_relative_pattern_in_another_working_folder_finds_no_moved_file`
- **Caused by a fix:** [knowing a follower by its absolute patterns](N-a-relative-pattern-takes-another-followers-files.md)

Found by independent testing. `--follow log/app.log` was restarted in a new release's folder, whose `log` links to the same place. It stored 20 of 30 lines: it did not finish a file that had been moved, or send its copy of one that had been deleted. It said that the file had gone, and the copy stayed in `--state-dir`.

**Cause.** A follower knows its files, copies and set-aside lines by a hash of its patterns, with the working folder in front. A state folder that an unreleased build wrote under the former hash is missed likewise. Release 0.2 kept none of these.

**Turned down.** To undo that fix, since a follower then sends another's lines to the wrong store. To resolve the pattern's links, since `latest/*.log` would then forget its unfinished files whenever `latest` changes. A cure would go by the folders of the known files, and was not built.

An absolute pattern is not affected.
