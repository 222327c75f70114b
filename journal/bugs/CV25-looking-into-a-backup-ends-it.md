# CV25: A node that is started on a backup to look ends it as a backup

- **State:** partly fixed
- **Test:** `accidents::backups::known_issue_a_look_into_a_backup_ends_it`

Found by reading the manual. A backup holds one snapshot, so a mistaken purge reaches it at the next run. And a node that is started on it makes it a store, to which later runs are refused.

Such a look now destroys nothing: it [keeps an unfinished run's files](OP8-keep-all-deletes-a-backups-newest-files.md), and its store [cannot overwrite a newer backup](OP5-an-old-copy-overwrites-a-newer-backup.md).

The rest is as the manual promises: plain `serve` restores, a backup on which a node has run is refused, and purged rows leave a backup at its next run. `serve --restore`, or keeping earlier snapshots, would each break one of those. A way that breaks none is to let a node without the role `catalog` answer from the snapshot, as it does from a full bucket (`node/leaderless.rs`). That was not built.
