# Backups that hold everything, and commands whose writes may land late

Backups of records had held in every random history. What failed was around them: state that was added beside the catalog later, and commands that were paused while a node took over.

## One table of folders
There were two lists of a store's folders, and neither had `saved/` or `alerts/`. `store/src/layout.rs` now has one, in which each folder says what it holds. Backups, `verify`, the check of links and the removal of unfinished writes go by it.
The simulated bucket refuses a path outside the table, and an end-to-end test lists a real store against it. `saved`, `alerts`, `api` and `dedup` do not depend on `store`, and still spell their folders themselves.

## Where the documents go

| option | why not |
|---|---|
| Mirror them before the snapshot, under the lease | A killed run leaves new documents beside old records. And a PUT of revision 5 that lands after the restore hides the revision 2 that was just saved there |
| Keep them only in the snapshot | A node answers for documents and sign-outs before any leader has restored. A node of 040acfe7 would restore none |
| **Keep them in the snapshot, and unpack them afterwards** | Taken |

The snapshot is then a redo log. A run and a restore make the same conditional creations, so a late one finds its work done. The cost is that each snapshot holds all documents and states again, up to 24 MiB of documents for a tenant.

## Late writes
Checking the lease before each write cannot stop a request that is on its way. So each write is harmless by itself, and the lease is read only where the order matters.

| write | why it is harmless late |
|---|---|
| a backup's data file or ids | The restore has seen the run's marker, and has skipped its version |
| its deletion of a file | The restore has taken the snapshot that does not list it |
| a marker or a snapshot | A store ignores `backup/` |
| the manifest | It is created, or raised conditionally |
| a document or a sign-out | See above |
| anything of a recovery | The lease announced it first, so only a later recovery's catalog can be running |

A command's work also stands still while its lease has lapsed (`Leadership::while_valid`), which covers the writes that do not go through the catalog's bucket.

`simulation/commands.rs` catches the first write of a command, then the second, and so on. Each is in turn the last before a kill, fails, or is held with its process until a node has run, with and without the clock standing still. It covers a backup, a backup after an upgrade, a recovery, and a recovery of a backup. Its stores have no archived ids, and its recoveries cut no file.

## Wrong guesses
- Extending the snapshot's last epoch over the skipped versions would have accounted for late files. But the restored store would then have claimed the original's later history, and could have overwritten its backups.
- Reading the baseline at every takeover, for the leftovers of a restore, costs a request. It also moved the simulation's dice, and `a_grant_is_void_once_its_registrar_or_leader_has_restarted` then got `Withdrawn` at seed 0 where it expects no outcome. Neither stores anything. The skipped epoch now says that there is a baseline.
