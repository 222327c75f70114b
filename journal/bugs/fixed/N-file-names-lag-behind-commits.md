# N: A backup of all but `data/` is served without the newer records

- **State:** fixed
- **Test:** `catalog::tests::names::a_file_is_named_by_the_version_of_its_nodes_last_commit`, `catalog::tests::names::a_file_is_not_named_by_a_commit_that_a_restore_may_have_undone`, `accidents::salvage::commits::a_lost_commit_of_records_with_an_identity_is_made_again` (which failed on 79a50df0 as a known issue), `so_is_one_of_a_request_with_a_key` (which failed on 831e09a), `a_lost_commit_of_a_log_with_neither_is_found_out_and_recovered`, `accidents::put_back` (whose other three failed on 08b98cda), `ingest::tests::adoption`

## How it showed
In the check from outside, seeds 58032, 58126 and 58132. `catalog/`, `cluster/`, `watermark/` and `commits/` were put back from a copy that lacked the last 1 to 20 commits, and `data/` stayed as it was.
The node started, and answered without those records. Their files became unknown objects. Of 1,050 acknowledged logs, 1,000 were missing. With 2 s between two commits the copy was refused.
[L09](L09-lost-last-commit.md) closed this gap only where `commits/` is current.

## Cause
The names of the data files were then the only trace of a later version. A name held the version of its node's last heartbeat, so twenty files that were committed within a second all had the copy's version.

## Fix
A node also remembers the newest version that applied one of its own operations, and names objects by that if it is higher (`Contact::revision` in `catalog/src/node/link.rs`).
It counts only while heartbeats come from the same leader and no call has failed since the last. So a node that outlives a restore goes back to the heartbeat's version, which the leader checks against its history.

The simulation's ingesters recorded the heartbeat's version as that of their question about ids, where real ones record the version in the file's name (`ingest/src/flush.rs`).
The two were always equal before this fix. With it, the simulated one can be the lower, which is the only way for a recovery to doubt such a file as `written without asking`: it weighs only files whose names are at or above the floor. They now record the name's too.
A first attempt failed 2 of 40 seeds with that doubt. It was not reproduced on this code: 440 seeds passed with the old line, and 240 with the new.

Names cannot show a single commit, or those in flight together. So a node that leads as it starts now commits each upload that an earlier leader of its history left undecided (`ingest/src/adoption.rs`).
It takes only a sound flush that has all the rows of its requests, each under a key or the id of a record or a block, none of which is stored. If that was acknowledged, it must be served. If not, its sender was told that it may be stored, and a retry is recognised.
The commit has the upload's name for its id, so if the ingester is still trying, the two get one outcome.

That left the files with a log that has neither an identity nor a key, since a crash leaves the same bytes as such a restore. But it does not leave the same times. A bucket knows when each object arrived, and a folder when each file was born, whatever a copy keeps.
The catalog has been put back if the manifest's copy under `catalog/` arrived after the upload, or after the last leader opened the ledger; or if the last commit's copy arrived after an upload that is named by its version (`catalog/src/leader/arrival.rs`).
The leader then commits the other undecided flushes too, as a recovery would keep them: all but those that are marked as abandoned, that another flush names as replaced, or that have a stored id.
A running node was backed up, took one more log without a time, and was killed. With all but `data/` put back, 08b98cda lacked that log in six runs of six, on S3 and on a folder. With the fix none did.

## Cost
A leader that has just started lists the bucket once more, in the background, and reads the few uploads that it does not know. For that long it answers without them. After a crash, more of the requests that got no answer turn out to be stored.
It also reads the last commit's copy as it starts, beside its first write. If the catalog has been put back and has such an upload, it reads the last quarter of an hour's flushes.
A whole store that is copied after a crash [counts as put back too](N-a-crashed-store-is-taken-for-a-backup.md#still-open). So a log without an identity whose ingester died before its commit is then stored, and is there twice if it was sent again.
A lock is taken once more for each operation. No request or format changes.
A catalog that lacks only its last commit is refused, and not mended from `commits/`, if a later upload has that version in its name. That was so before, but only from the next heartbeat on.
With such a backup, `stratum recover` now sees that `commits/` is old, and asks for `--keep-all`. With that, copies that lacked 2, 5 and 20 commits had every record once.

## Still open
Such a copy is still served without its last commits if nothing shows that it was put back: it was rolled back with its times, by a snapshot, hard links or a bucket's versions; or a file system keeps no times of birth; or a sync left the manifest alone, and no upload is named by the copy's last version.
That concerns the files with a log that has neither an identity nor a key, and only if no newer file's name has a later version: if the copy lacks a single commit, or only those that were in flight at once. Their files are deleted after the grace, if the leader of the backup's last version named them. Those of any later leader [stay](RC2-a-second-sync-is-lost.md), and a recovery takes them in at any time.
After a rollback the bucket is the same, in every byte and every time, as if those ingesters had died before their commits, which happens at any crash and must not stop a start.
Nor may a leader adopt every such file. Let it hold one log without an identity. If the copy lacks its commit, the log was acknowledged and must be served. If its ingester refused the client and died, it [must never be committed](N-a-refused-write-is-committed-later.md), since the retry stores it.
Only a further object under `data/`, written with each such commit, could tell the two apart. That was designed and not built. It is a PUT more for each commit, it is lost with the rest when only the Parquet files are spared, and [objects of another kind there](../N-an-upload-outlives-its-retry.md#fix) have already had to be moved, since they mislead whatever reads that folder.
After putting back anything but the whole store, run `stratum recover` before any node starts. It keeps those files, and asks for `--keep-all` if their names show that `commits/` is old.
Once nodes have served the copy and saved a checkpoint, a plain recovery passes over them. Within the grace, stop every node, move `checkpoints/`, `spare/` and `unlisted/` away, and run `stratum recover --keep-all`, which may double other records.

## Review
A second engineer checked the argument for a single commit, which holds: the node's replica is the only other trace, and need not survive.
The advice was to recover at any time within the grace, and that was wrong. On real nodes that had served such a copy until their first checkpoint, `stratum recover` exited with 0 and lacked 50 of 1,250 logs (seed 59310).
With the checkpoints removed, `--keep-all` then had each once. `unlisted/` should go too, since those files are marked by then, and would give way to equal rows.

For the fix, a second engineer went through every use of the version in a name (`began`). A leader tells an outcome only once its version is durable, copied and published, with its ids. So the new name is one that a prompt heartbeat would have given.

| Use | What it needs | Why that holds |
|---|---|---|
| The commit floor, the collector, kept outcomes, markers of abandoned files | Whatever may be deleted or forgotten is refused | Both sides compare the same number with the same floor |
| The refusal of a version that the leader has not reached | Every later leader has it | It is durable |
| `asked_after`, in a recovery | The leader that was asked knew every id up to it | The name is chosen before the question, and only a valid leader answers |
| The order of merges and flushes, in a recovery | A file's version is below that of its commit, and so below its merge's | The leader refuses any other. The node's own snapshot plays no part |
| Setting aside a marked file | It is no later than the list of live files | It is marked only below the floor. A later version could only keep more |
| Noticing a recovery between two tries | The recovery skips ahead of the first try's name | It starts from the highest name in the bucket |
| Refusing an old catalog | The version was acknowledged in this history | See below |
| The compactor's order of work, and its suspects | Nothing for correctness | |

The review found two holes in the first attempt, by reading. It went by the epoch that wrote the newest version, which a new leader need not change at once. And it kept the version while no leader answered, when a request without ids is still uploaded.
Either could have put a version from before a restore into a name in the restored store, which would then refuse to start. Hence the two conditions above.

Another engineer read the two conditions in `Contact::version`, and the change to the simulation, and found no fault. A simulated ingester now records its question by the version in its file's name, as a real one does, and the check that uses it is unchanged.

Since a starting leader commits undecided uploads, `compaction::a_file_that_was_uploaded_but_never_committed_is_deleted` found its unacknowledged batch stored, which is allowed. It now kills only the ingester, with the same batch and checks.
`so_is_one_without_an_identity_if_the_leader_dies_too` kills the leader as well, as the old test did.
A further engineer tried the adoption with old and new ingesters, eleven kinds of logs, and kills under load. It [doubled a retry that an old node took](N-an-adopted-upload-doubles-an-old-nodes-retry.md), and nothing else.
`check_uploaded_twice` only hides its upload from the adoption, and is as strict as before. The known issue's test does not wait for an adoption, so it would not notice a cure that runs in the background.

Another engineer left an undecided upload without an identity in real stores. A restart, a takeover, `mv`, `touch`, a lost `cluster/`, an earlier recovery, and upgrades from three releases did not have it committed. [A rewritten manifest and a whole copy did](N-a-crashed-store-is-taken-for-a-backup.md).
`accidents::put_back` asserts the same count as the known issue's test that it replaced, for three kinds of restore, but waits for it, and uses only folders. So that test's own case, on S3, is back as `so_is_one_of_a_log_with_neither`.

## A changed secret hides a restore
A tester of [a later fix](N-a-crashed-store-is-taken-for-a-backup.md) found that it brings one case back, in 3 runs of 3. A folder's backup is moved back with `mv`, and the secret is changed before the first start.
The manifest's copy has then been written again, so its time is no longer a sign of a restore. `cp -Rp` and a `stratum recover` before the start each avoid the loss. This case is open, and has no test of its own.

## How it ended
The guess from objects' times is gone, and with it every case above that hid a restore. The commit of a file that no leader could adopt now has [its copy under `data/`](../../last-commit.md).
The tests are `accidents::put_back`, `accidents::salvage::commits::a_lost_commit_of_a_log_with_neither_is_found_out_and_recovered` and `ingest::tests::adoption`.
A restore that rolls back `data/commits/` too has rolled back part of `data/`, leaves exactly what a crash leaves, and needs `stratum recover`.
