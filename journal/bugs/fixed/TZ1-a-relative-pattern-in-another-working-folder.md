# TZ1: A follower with a relative pattern forgets its copies in another working folder

- **State:** fixed
- **Test:** `cli::follow::restarts::a_relative_pattern_in_another_working_folder_finishes_moved_and_deleted_files`, `a_copy_that_other_patterns_have_kept_is_named_with_the_command_that_sends_it`
- **Caused by a fix:** [knowing a follower by its absolute patterns](N-a-relative-pattern-takes-another-followers-files.md)

Found by independent testing. `--follow log/app.log` was restarted in a new release's folder, whose `log` links to the same place. It stored 20 of 30 lines: it did not finish a file that had been moved, or send its copy of one that had been deleted. It said that the file had gone, and the copy stayed in `--state-dir`.

**Cause.** A follower knows its files, copies and set-aside lines by a hash of its patterns, with the working folder in front. A state folder that an unreleased build wrote under the former hash is missed likewise. Release 0.2 kept none of these.

**Turned down.** To undo that fix, since a follower then sends another's lines to the wrong store. To resolve the pattern's links, since `latest/*.log` would then forget its unfinished files whenever `latest` changes. A cure would go by the folders of the known files, and was not built.

An absolute pattern is not affected.

**Outcome.** A file is now also a follower's own if its patterns match that file's last path, with the folder's links resolved at the start. It takes over the copy of such a file, unless another store or key has a position in it. Any other copy is named, with the command that sends it. [The design](../../following-by-patterns.md#whose-file-it-is) has the reasons.
