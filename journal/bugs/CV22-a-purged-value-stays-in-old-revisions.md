# CV22: A purged value stays in the revisions of a deleted saved search

- **State:** partly fixed
- **Test:** `removal::purges::it_empties_the_earlier_revisions_that_quote_its_value`

Independent testing deleted a saved search that quoted a card number, as the manual says, and found the number in its first revision after `erased`.

**Cause.** Ten revisions are kept, even after a deletion, so that an accident can be undone.

**Fix.** A purge empties each of its tenant's replaced revisions that quotes a value of its search, other than a service or a level. It does not delete them, since a paused writer would take a free number for its own.
To drop all revisions on a deletion was turned down: it would end the way back from a mistaken one.

The purge also marks, in each shard of alerts, the groups whose alerts quote such a value. Those leave the history, and the shard's owner takes the marks over as it merges. `a_purged_value_leaves_the_history_and_its_owner_does_not_write_it_back` fails without that.

**What is left.** The search is never stored, so this happens only while the purge is asked for. A document that is edited afterwards needs the purge to be sent again. A regular expression is looked for as text. `known_issue_a_document_that_is_edited_after_a_purge_keeps_its_value` shows the first.
An alert keeps its labels until it has ended, since receivers know it by them. A group that is watched for silence keeps them too, and an alert that it raises later is not erased. A state that a node of 0.2 owns is not reached.

**Cost.** A purge reads all its tenant's earlier revisions, and its alerts' states.

The test fails on 0.2.0. The outside script failed before and holds now.
