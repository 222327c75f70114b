# TS3: A restore leaves the backup's snapshot, and a purged value stays in it

- **State:** fixed
- **Test:** `simulation::holds::no_purge_is_erased_beside_a_snapshot_that_a_restore_has_left`
- **Caused by a fix:** that of TP5

Independent testing had the bucket refuse deletions under `backup/` during a restore only. A card number that a saved search had quoted was then purged and `erased`, and was still in `backup/<number>.snapshot`.

**Cause.** Since [TP5](TP5-a-held-object-stops-a-restore.md), a restore passes over a deletion that fails. Nothing tried that one again.

**Fix.** Before a purge is erased, the leader deletes or else empties every snapshot under `backup/`, as it does the keys of logged files. While it can do neither, the purge stays `removed` and the leader logs the path.
To undo TP5's fix was turned down, since one held object would again keep a backup from being served.

**Cost.** One listing in each sweep that a purge waits for. Until there is a purge, such a snapshot takes its room.

The test was not run without the fix. The script that first showed the bug now holds.
