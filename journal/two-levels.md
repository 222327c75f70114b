# Writing at two feature levels only

## The problem

Release 0.3 could write at levels 0, 1 and 2. It had twelve named gates, four fields that only release 0.1 read, and a mode in which the cluster's secret alone made a node. Each gate doubled a path that CI ran on one side only, since the tests with an old binary need `STRATUM_OLD_BIN`. Two of the gates were holes: below level 2 a backup's secret could follow the live catalog, and at level 0 act as a node ([KN51](bugs/fixed/KN51-a-backups-secret-follows-the-catalog.md)). Level 3 would have made it four.

## The choice

This release writes at level 3, and at level 2 for as long as nodes of 0.3 may run. It reads every level. The first leader raises an older store to level 2 with its first version, which is all that the `stratum upgrade` of 0.3 did: no object is converted.

| question | chosen | turned down, and why |
|---|---|---|
| Who raises an older store? | The leader, before it answers anyone. Also a recovery, since it writes data files | *Every node as it starts,* as 0.3 did for format 3. One new standby beside a cluster of 0.2 would then keep all its nodes from restarting. *Only `stratum upgrade`:* a store would need a command before it could be served, and a restored backup too |
| To which level? | 2 | *3:* a store of 0.3 that never had its `stratum upgrade` could then not go back to 0.3 |
| A new node finds a leader below level 2 | It stays in touch, is not ready, and exits with the remedy | *Ask that leader to raise the level.* 0.3 could, but the node cannot see whether nodes of 0.2 still run. *Treat the heartbeat as a failure.* That was the first plan, and wrong: a standby that hears no leader complains, the old leader resigns, and the standby then shuts the whole cluster out |
| When, in the first version? | After the last leader's operations are applied again | *Before:* their senders knew only level 0 or 1, so they would be refused, and one may have been acknowledged |
| Commands that lead for a moment | They refuse an older store, but for `stratum upgrade` | *Migrate:* `stratum retention` would end the way back without being asked to |

The price is one step for whoever runs 0.3 at level 0 or 1: its `stratum upgrade` first, or a full stop.

## What stayed

- The shared key. It is how a node that cannot write the bucket follows the catalog. Only its power to make a node went.
- The ALPN offer and the named authority in the handshake, since 0.3 presents its own key only to those.
- Two comparisons with level 2, which read stored data: a checkpoint from below it does not tell which pairs expired, and an older store's copy in `commits/` does not show that `data/commits/` has one.

## Level 3's columns

`_link` and `_name` are in the schema of every file of logs, and NULL below level 3. Release 0.3 merges a file whose unknown columns are empty, and refuses any other, so only the values need a gate. To choose the schema by the level would have meant passing the level to every merge. [ids-in-rows.md](ids-in-rows.md) has what `_name` holds.
