# N: A backup of a store that was just partly restored lacks its last commit

- **State:** fixed
- **Found by:** [an independent test](../../testing-recovery.md)
- **Test:** `accidents::backups::a_backup_has_the_last_commit_of_a_store_whose_catalog_was_put_back` and `a_target_in_the_store_or_with_other_files_is_refused`

## How it showed
1. Pause a node, copy all of its folder but `data/`, and let it go on.
2. Send one request, and kill the node after the 200.
3. Put the copy back, and leave `data/`.
4. Run `stratum backup` before any node or `stratum recover` has run. It exits with 0, and the backup lacks that request, with or without an identity.

The store itself gets the request back at its next start, so the next run has it. It is lost only if the store is lost before then. A catalog that is older still, and that a node would refuse, is refused.

## Cause
A leader makes a missing last commit again from its copy, or adopts its upload. `backup` only reads the metadata DB (`leader::inspect`). It cannot refuse such a store either, since a crash leaves the same objects, and so does any running store at some moments.

## Fix
`backup` looks for a copy of the next version, and for undecided uploads. If there are any, it watches the catalog for four seconds. A new version shows that a leader runs, and its catalog is the truth.
Otherwise the backup commits them itself, in one version of its own (`catalog/src/backup/undecided.rs`). A restore gives that version a new number, since the store may use the same one for another.

A first idea was to copy those objects and leave them to the backup's first leader. That needs the old commit floor, without the files that merges have replaced since. A recovery could then no longer tell that a refused upload repeats one of those.

`--to` is now refused if it is a folder inside the store, a prefix in one of the store's own folders, or a place with other files and no backup.

## Cost
One more listing of the store. A backup of a crashed store may hold a request that was never acknowledged, as that store will.
A run that reads the catalog in the second between a new leader's first version and its adoption of an upload still lacks that upload. The next run has it.
