# N: A follower takes the files of another that has the same relative pattern

- **State:** fixed
- **Test:** `cli::follow::restarts::a_follower_with_the_same_pattern_in_another_folder_takes_over_no_file`
- **Caused by a fix:** [CV8](../CV8-what-the-follower-loses.md), and more so [the search for every unfinished file](N-a-moved-file-is-found-only-once.md)

Found by reading the latter fix. One user ran `--follow '*.log'` in two folders, for two stores. The second follower also sent the first one's file, since that had unsent lines. Before that fix it took a file that had been moved or deleted.

**Cause.** A follower knew its own files, copies and set-aside lines by its patterns as they were typed.

**Fix.** It knows them by the patterns' absolute paths. The time of its first start, which release 0.2 also keeps, still goes by their text.

A script with two folders stored the other's lines before the fix, and does not after it.
