# CV22: A purged value stays in the revisions of a deleted saved search

- **State:** fixed
- **Test:** `removal::sweeps::it_empties_the_revisions_that_quote_all_its_values_and_lists_the_others`, `alerts::tests::purges::each_value_that_stays_is_reported_and_nothing_that_lacks_one_changes`

Independent testing deleted a saved search that quoted a card number, as the manual says, and found the number in its first revision after `erased`.

**Cause.** Ten revisions are kept, even after a deletion, so that an accident can be undone.

**Fix.** A purge empties each of its tenant's replaced revisions that quotes [its search, or an id in it](TS6-a-purge-reads-other-services-files.md). It does not delete them, since a paused writer would take a free number for its own.
To drop all revisions on a deletion was turned down: it would end the way back from a mistaken one.

The purge also marks, in each shard of alerts, the groups whose alerts quote such a value. Those leave the history, and the shard's owner takes the marks over as it merges. `a_purged_value_leaves_the_history_and_its_owner_does_not_write_it_back` fails without that.

The search is never stored, so a later edit cannot look for the value. Instead the purge marks a current revision that quotes it, and whoever replaces that empties it. A save that changes nothing takes the mark over, and [an edit does not](TS4-a-backup-lacks-the-marks-of-revisions.md). So a mistaken deletion of such a document can be undone only from a backup.
A revision is now often emptied just after it is replaced, so a reader that finds it empty lists again, and [so does a folder's listing](N-an-emptied-revision-passes-for-a-deletion.md).

**What is left.** A regular expression is looked for as text. A value that is no id stays in a text that lacks the purge's other terms: in `alice prod` nothing tells which is the secret, and [to ask the records failed](TS6-a-purge-reads-other-services-files.md). A node of 0.2 leaves marks to the next save or purge.
An alert keeps its labels until it has ended, since receivers know it by them. A group that is watched for silence keeps them too, and an alert that it raises later is not erased. A state that a node of 0.2 owns is not reached.

**Cost.** A purge reads all its tenant's earlier revisions, and its alerts' states.

The test fails on 0.2.0. The outside script failed before and holds now.

The second test was seen to fail without its fix.

## Outcome

[A purge now sweeps once](../../purge-sweeps.md), and lists each revision, alert and group in which any of its values is left.
