# N: After a restore of the whole store, a tail skips new records in silence

- **State:** partly fixed
- **Test:** `accidents::copies::a_cursor_outlasts_a_restart_but_not_a_restore`, and `accidents::copies::known_issue_a_bare_snapshot_number_outlasts_a_restore`. The set `cursors` of [the checks from outside](../outside-checks.md#runs-on-3207f60) shows it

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
After each read, the node compares that epoch with its own. If they differ, it asks the leader whether that version of that epoch is in its history, and answers 410 if not. So `search --follow` fails, and does not skip.

## Cost
The first use of a cursor after a change of leader makes one more call to the leader, and is a 503 if there is none. Cursors have a new form. Older ones are still read, but a node of an earlier release refuses the new with a 400, so during an upgrade a tail should stay with one node.

## Still open
A bare number, given as `snapshot` or as a tail's `after`, is still answered from the new history once that has reached it. A restored store is byte for byte a store that was stopped at the backup and never went further, so it cannot know which numbers were given out since.
Only numbers that differ between histories would cure it, as by a jump at every start. That was not tried: the copies of commits and the checks for an older catalog rely on versions that follow each other.
After restoring a whole store, run `stratum recover` before any node starts, as the runbook now says: old numbers are then refused (seed 61136).
