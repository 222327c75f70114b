# TS4: A backup lacks the marks of revisions that quote a purged value

- **State:** fixed, but for an edit that a node of 0.2 takes
- **Test:** `backup::side_objects::tests::the_mark_of_a_revision_that_quotes_a_purged_value_is_restored`, `library::tests::a_mark_follows_the_value_through_edits_that_keep_it`

Independent testing purged a card number that a saved search quoted, backed up the store, restored it, and edited the search. The earlier revision kept the number. That was a gap in [CV22](CV22-a-purged-value-stays-in-old-revisions.md)'s fix.

**Cause.** A backup took only `*.json` under `saved/`.

**Fix.** Its snapshot holds the marks too, and a restore unpacks them. Release 0.2 passes over them.

An edit that kept the value and changed something else was not marked, since the value is never stored. But the marked revision has it. So a mark now holds the *places* of the value in that revision, and whoever empties it first reads the value there and marks the later ones that have it. A hash was turned down: that of a card number can be guessed.
The former known issue saved *another* purged value in its edit, which is a new text. The second test has replaced it.

**What is left.** A node of 0.2 that takes the edit does not heed the mark, so the value stays until the next save or purge. No test shows that, since tests do not run that release.

Neither test was run without the fix. The script that first showed the bug now holds for a backup, and still breaks for a node of 0.2. Its cases must run in turn, since in threads they can get one another's program.
