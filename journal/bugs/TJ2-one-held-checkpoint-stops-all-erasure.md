# TJ2: One checkpoint or commit's copy that cannot be deleted stops all erasure

- **State:** fixed, but for an object under `log-keys/` that cannot be overwritten either
- **Test:** `simulation::holds::a_hold_stops_no_purge_of_later_rows`, `a_log_key_that_cannot_be_deleted_is_emptied`, and `known_issue_an_immutable_log_key_holds_up_every_purge`

## How it showed
Independent testing found that [OS4](fixed/OS4-one-held-object-stops-all-erasure.md) was only partly fixed. The bucket refuses to delete one object, and logs that are stored afterwards are purged. With a checkpoint held, no data file was deleted any more, and each sweep left another checkpoint. With a commit's copy held, the files went, but the purge stayed `removed`. Neither logged the manual's line.

## Cause
A sweep ended at the first control object that it could not remove: a checkpoint, and by reading also a high-water mark, a marker or a file under `damaged/`. And a purge waited for every older copy of a commit, whatever that held.

## Fix
`superseded::remove` removes old checkpoints, marks and copies, and a refusal fails nothing. It works from both ends and stops at a batch that is refused whole, so a bucket that refuses all gets 64 requests for each kind. Markers and damaged files no longer end a sweep either.

A copy that could not be removed is read once. It holds up a purge only if a file in it may have the purged rows, or it is damaged, and the leader then logs its path. More than 256 such copies hold up every purge. A checkpoint has no rows.

An old checkpoint now outlives its files. A recovery works from the newest. If that is lost, the last commit's copy still names it, so a plain recovery refuses and `--keep-all` does not rely on the old list. `recoveries_are_exact_beside_what_is_held` and `a_held_checkpoint_that_has_outlived_its_files_is_not_believed` check both after a purge.

Those two and the first test were seen to fail without the fix. `a_held_copy_of_a_commit_holds_up_a_purge_of_the_rows_in_it` guards against erasing too soon, and was written after it. The script that first showed the bug now holds.

A key under `log-keys/` that cannot be deleted is emptied instead, which makes the logged files as unreadable.

Syslog that a stopping node had left in the bucket held up every tenant's purges too, since its name does not say whose it is. The leader now reads the tenant from up to 64 such objects in a sweep. Any further or unreadable one still holds up all. `removal::erasure::a_purge_is_not_erased_while_syslog_that_a_node_left_has_the_secret` has one of another tenant.

## Cost
An old checkpoint whose removal fails once stays until the next checkpoint is saved.

## What is left
A key that can be neither deleted nor overwritten keeps every purge from being `erased`, though the files are deleted and the leader logs why. That is right for rows that were logged under that key, even after the hold began. For others it is needless, but nothing records which files a key has encrypted. A key could note the versions of its files, but a tombstone does not tell the version of its row.
