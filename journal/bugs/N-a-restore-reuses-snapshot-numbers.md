# N: After a restore of the whole store, a tail skips new records in silence

- **State:** partly fixed
- **Test:** `accidents::copies::a_cursor_outlasts_a_restart_but_not_a_restore`, in `catalog`, `simulation::scenarios::a_cursor_from_before_a_takeover_needs_no_leader` and `a_cursor_that_only_a_leader_can_check_waits_out_a_takeover_but_not_an_outage`, and `accidents::copies::known_issue_a_bare_snapshot_number_outlasts_a_restore`. The set `cursors` of [the checks from outside](../outside-checks.md#runs-on-3207f60) shows it

## How it showed
In seeds 61036 and 61136 of the check from outside, on 3207f60. Commit e3ae1b8 does the same (61236).

1. Copy the whole store after three writes. Make 15 more, and take a tail's cursor and a page's cursor, at snapshot 19.
2. Stop the leader, put the copy back in place of the store, and start it again. It is at snapshot 5.
3. Make 40 writes of 10 lines each, which brings it to snapshot 45.

Each of these is then a 200, whether or not the query node was restarted:

| request | answer |
|---|---|
| the tail, from its cursor | lacks 140 of the 400 new lines, those of versions 6 to 19 |
| `stratum search --follow`, which ran throughout | skips as many or a few more, and does not fail |
| SQL with `"snapshot": 19` | other rows than that snapshot gave before |
| the next page | rows of the new history, after a first page of the old |

A tail is promised a 410 and never a gap, and a snapshot the same answer or a 410. No record is lost from the store: a new search finds all 400.
A client that asks while the store is still below its number gets a 400, `there is no snapshot 17 yet`, and `--follow` then fails as it should.

## Cause
From outside: a snapshot and a tail's cursor are bare version numbers, and a restored store counts on from the backup's. `stratum recover` adds 2³⁰ to the version, so after each of five kinds of recovery all four were refused.

## Fix
Each leader draws a random *epoch*, and the catalog records which epoch wrote which versions. Nodes already use that to notice a restore. Now every cursor, of a page or a tail, ends in the node's newest version and its epoch (`api/src/search/history.rs`).
After each read, the node compares that epoch with its own. If they differ, and it has not had that version of that epoch itself, it asks the leader whether that version of that epoch is in its history, and answers 410 if not. So `search --follow` fails, and does not skip.

## Cost
On a node that did not see the cursor's version or a later one of its epoch, as one that has started since, a cursor from before a change of leader makes one more call to the leader. It waits up to 15 s if there is none and is then a 503, where other reads would be stale. It is a 410 if more than 64 leaders have written since. Cursors have a new form. Older ones are still read, but a node of an earlier release refuses the new with a 400, so during an upgrade a tail should stay with one node.

## The attempt at bare numbers
A leader that starts cold skipped one version for each millisecond by which the bucket's time was ahead of the ledger's. The head recorded the gap, and a number within it was a 410. That was some 20 lines in `catalog`. It was built and simulated, but not run on nodes, and was taken out again:

- **It breaks an invariant that the simulation checks.** Of the first 39 simulations, 2 failed with `versions must follow each other`, and so did the random ones. One jumped from 19 to 34,525.
- **With it, an ordinary crash would stop a sound store.** A version's copy under `commits/` is written beside the ledger's write, and proves that the version before its own was durable. That is how an older `catalog/` is found out. A leader that dies between the two writes of its jump leaves a copy far ahead of the ledger.
  That state was made by hand, in a stopped store at version 2. With a copy of version 3, nodes of this release and of 3207f60 started. With one of 34,507, both exited with `catalog/ is older than the rest of the store`. The copy could name its predecessor, but 3207f60 would not read that, nor the gap, whose numbers it would answer.
- **A jump would pass for a recovery.** From the code: `stratum recover` distrusts a checkpoint that is 2²⁹ versions old, which six days off would make it, and ingesters take 2³⁰ for a recovery. A slower rate may be below that of a busy catalog's versions.

A cure thus needs a new format that shuts out earlier releases, and a change to the check that keeps an older catalog from losing records. A mistake there is worse than this bug.

## Still open
A bare number, given as `snapshot` or as a tail's `after`, is still answered from the new history once that has reached it. A restored store is byte for byte a store that was stopped at the backup and never went further, so it cannot know which numbers were given out since.
So a restored store cannot be treated apart from one that is merely started again, and only numbers that jump at every such start would cure it. That was tried, and failed: see below.
Putting the epoch into the number was weighed too. A number must stay below 2⁵³ for JavaScript, which leaves no room beside [a recovery's version](RC8-snapshot-numbers-repeat-after-recover.md), and a text in its place would break every client that compares two.
After restoring a whole store, run `stratum recover` before any node starts, as the runbook now says: old numbers are then refused (seed 61136).

## Review
A second engineer ran a tail and a page's cursor on two query nodes, under writes, on a folder. The two nodes that could lead, one of them of 3207f60, were killed or stopped in turn ten times, and then both at once. The tail began with a cursor of 3207f60. It gave each of 1,013 acknowledged rows once, and had no error. Nothing was a 410.
But 125 of 660 pages were a 503: once a cursor had outlived one leader, it needed the next, where a stale answer is promised. A node now remembers the last version that it had of each epoch, until it learns of a restore, and asks nobody about those. The test of that was seen to fail without it.
In the same run with that, all 802 pages were answered, and the tail gave each of 1,606 rows once. It had four 503s while the leader was down, whose cause was not traced: a cursor that is ahead of a node's own version gets one in any release.
A node of 3207f60 does refuse the new cursors. Its parser skips no suffix, so that cost stays. A bucket's outage was not run.

A third engineer read that memory of epochs, and found no fault: it is cleared under the same lock as the state. In one restore on real nodes, the old cursors of a tail and of a page each got a 410. Bare numbers were answered from the new history, as above.

The checker then [broke `HonestCause`](../lab-runs.md#the-last-fixes) in seeds 64002 and 64014. A deposed leader that was cut off got a tail's cursor from its successor, asked once, and gave a 503 at once.
It now waits for a leader as any read does that cannot be stale. That test was not run without the fix.
A fourth engineer read the change, and saw that a node might drop its history while it waited, and so pass the new history's cursor with rows from the old. The leader is now asked about both revisions. That race has no test.
