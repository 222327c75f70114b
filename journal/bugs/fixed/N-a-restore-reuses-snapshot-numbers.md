# N: After a restore of the whole store, a tail skips new records in silence

- **State:** fixed
- **Test:** `accidents::copies::a_cursor_outlasts_a_restart_but_not_a_restore`, in `catalog`, `simulation::scenarios::a_cursor_from_before_a_takeover_needs_no_leader` and `a_cursor_that_only_a_leader_can_check_waits_out_a_takeover_but_not_an_outage`, and `accidents::copies::a_snapshots_number_outlasts_a_restart_but_not_a_restore`, whose first half failed on 79a50df0 as a known issue. The set `cursors` of [the checks from outside](../../outside-checks.md#runs-on-3207f60) shows it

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

## The cure of bare numbers
All three troubles came of making *versions* jump. Versions now follow each other as before, and only the *numbers* that clients see skip (`catalog/src/state/numbering.rs`). The two are different types.
A leader that was not following another a moment ago numbers its versions from the time in microseconds. The head keeps where each such run begins, back to the read floor.
A number from before a restart is still answered. One that another history gave lies in a gap, and gets a 410.

After a store's first such start, numbers have 16 digits. A node of c796b1d knows only versions, so it and a new node then refuse each other's numbers. A handover to a standby skips nothing.
If a clock goes back, or two copies start within a second on machines whose clocks are wrong, only a random skip of up to 2¹⁹, or nothing, keeps two histories apart.

## Review
A second engineer ran a tail and a page's cursor on two query nodes, under writes, on a folder. The two nodes that could lead, one of them of 3207f60, were killed or stopped in turn ten times, and then both at once. The tail began with a cursor of 3207f60. It gave each of 1,013 acknowledged rows once, and had no error. Nothing was a 410.
But 125 of 660 pages were a 503: once a cursor had outlived one leader, it needed the next, where a stale answer is promised. A node now remembers the last version that it had of each epoch, until it learns of a restore, and asks nobody about those. The test of that was seen to fail without it.
In the same run with that, all 802 pages were answered, and the tail gave each of 1,606 rows once. It had four 503s while the leader was down, whose cause was not traced: a cursor that is ahead of a node's own version gets one in any release.
A node of 3207f60 does refuse the new cursors. Its parser skips no suffix, so that cost stays. A bucket's outage was not run.

A third engineer read that memory of epochs, and found no fault: it is cleared under the same lock as the state. In one restore on real nodes, the old cursors of a tail and of a page each got a 410. Bare numbers were then still answered from the new history.

The checker then [broke `HonestCause`](../../lab-runs.md#the-last-fixes) in seeds 64002 and 64014. A deposed leader that was cut off got a tail's cursor from its successor, asked once, and gave a 503 at once.
It now waits for a leader as any read does that cannot be stale. That test was not run without the fix.
A fourth engineer read the change, and saw that a node might drop its history while it waited, and so pass the new history's cursor with rows from the old. The leader is now asked about both revisions. That race has no test.

A further engineer followed a tail through kills of the only leader, and passed snapshots between old and new nodes in rolling upgrades of three. No row was skipped or repeated, and no number was refused.
Two copies that were recovered in the same second got one version, but the numbers that their nodes gave out were 246,000 apart, by the random skip.
