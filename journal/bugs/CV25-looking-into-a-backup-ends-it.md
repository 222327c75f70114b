# CV25: A node that is started on a backup to look ends it as a backup

- **State:** partly fixed
- **Test:** `accidents::backups::a_query_node_answers_from_a_backup_which_stays_one_until_it_is_restored`; open: `known_issue_a_look_into_a_backup_ends_it`

## How it showed
Found by reading the manual. The only way to query a backup was to start a node that led it. That made it a store, to which later runs are refused.

## Fix
A node that may not lead now answers from the backup's snapshot, as it does from a full bucket (`node/leaderless.rs`). It lists `backup/` for each query, so it follows later runs, and it follows a leader that restores the place. Until then it refuses saves and judges no alert rules, which would have called every service silent.
Such a node used never to become ready, and the test was seen to fail so.

A look with a node that does lead destroys nothing: it [keeps an unfinished run's files](fixed/OP8-keep-all-deletes-a-backups-newest-files.md), and its store [cannot overwrite a newer backup](fixed/OP5-an-old-copy-overwrites-a-newer-backup.md).

With [read-only credentials](fixed/TX2-a-node-exits-on-a-read-only-backup.md), no node can end it.

## Still open
A plain `serve` restores, as the manual promises, and nothing in that command tells a look from a restore. To restore only at the first write, or to let a run go on in a store that has taken none, would break the promise that a backup on which a node has run is refused: a job that was left running would then write into a restored cluster.

A backup also holds one snapshot, so a mistaken purge reaches it at the next run. That too is promised, since purged rows must leave it.
