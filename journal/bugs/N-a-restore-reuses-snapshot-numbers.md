# N: After a restore of the whole store, a tail skips new records in silence

- **State:** open
- **Test:** none in this repository yet. The set `cursors` of [the checks from outside](../outside-checks.md#runs-on-3207f60) shows it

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

## Still open
All of it. After restoring a whole store, run `stratum recover` before any node starts: all four are then refused (seed 61136). Or start every tail and search anew.
