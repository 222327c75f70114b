# TS4: A backup lacks the marks of revisions that quote a purged value

- **State:** fixed
- **Test:** `saved::erasure::tests::a_value_that_an_edit_keeps_is_reported_until_a_sweep_has_emptied_it`

Independent testing purged a card number that a saved search quoted, backed up the store, restored it, and edited the search. The earlier revision kept the number. That was a gap in [CV22](CV22-a-purged-value-stays-in-old-revisions.md)'s fix.

**Cause.** A backup took only `*.json` under `saved/`.

**Fix.** Its snapshot holds the marks too, and a restore unpacks them. Release 0.2 passes over them.

**What failed.** An edit that keeps the value and changes something else is not marked, since the value is never stored. For a while a mark held the *places* of the value in its revision, and whoever emptied that read the value there and marked the later ones that had it. That [emptied revisions for ever](UB5-a-mark-follows-a-key-for-ever.md), had two gaps, and was undone. A hash was turned down: that of a card number can be guessed.

**What is left.** Such an edit keeps the value until the purge is sent again. A node of 0.2 that takes the edit does not heed the mark, so the value stays until the next save or purge. No test shows that, since tests do not run that release.

The first test was not run without the fix. The script that first showed the bug now holds for a backup, and still breaks for a node of 0.2. Its cases must run in turn, since in threads they can get one another's program.

## Outcome

The marks are deleted. [A purge now sweeps once](../../purge-sweeps.md), and lists the current document. After the edit, the same purge empties every earlier revision.
