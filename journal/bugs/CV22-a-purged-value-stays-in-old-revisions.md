# CV22: A purged value stays in the revisions of a deleted saved search

- **State:** partly fixed
- **Test:** `removal::purges::it_empties_the_earlier_revisions_that_quote_its_value`

Independent testing deleted a saved search that quoted a card number, as the manual says, and found the number in its first revision after `erased`.

**Cause.** Ten revisions are kept, even after a deletion, so that an accident can be undone.

**Fix.** A purge empties each of its tenant's replaced revisions that quotes a value of its search, other than a service or a level. It does not delete them, since a paused writer would take a free number for its own.
To drop all revisions on a deletion was turned down: it would end the way back from a mistaken one.

**What is left.** The search is never stored, so this happens only while the purge is asked for. A document that is edited afterwards needs the purge to be sent again. A regular expression is looked for as text. Alerts' histories are not reached.

**Cost.** A purge reads all its tenant's earlier revisions.

The test fails on 0.2.0. The outside script failed before and holds now.
