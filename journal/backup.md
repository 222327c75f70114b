# Backing up a running store

**The problem.** A backup was a plain copy, made twice. Such a copy has each folder from another moment, so its restore usually needed
`stratum recover --keep-all`, the one command that may double records. It did: [510 of 7,650 spans](bugs/fixed/N-a-backup-misses-a-merge.md), when a listing
missed one merge and found the next. Two rounds of teaching the recovery about such gaps left cases for which no cure exists. So the
recovery stops being the way to restore, and there is a command whose copy needs none.

## Options

Only the last was built. The others were weighed by reading.

| | against it |
|---|---|
| Copy what a recovery needs: the checkpoint, the last commit's copies, and every object whose name is no newer than that commit | Six holes, below |
| The leader pins a version, or lists it for the backup | The backup must reach the peer port, a pin needs a lease of its own and must survive a takeover, and a backup that hangs holds up deletions. A stopped store would need a second way |
| Read the ledger, and write a whole store at the end of each run | A ledger, a checkpoint and a commit's copy cannot be replaced in one step, and the files of a killed run make that catalog look old |
| **Read the ledger at one version, copy what it lists, and finish with one object** | A node must turn the copy into a store. Chosen |

The first was the plan. Its holes all come from working out a version from names, when the ledger states it:

| hole | now |
|---|---|
| A file that was named before the version, and committed after it, brings ids whose rows the backup lacks | Only listed objects are copied |
| Segments of ids are deleted as soon as they are merged, and a recovery forgets ids with exit 0 | The image names its segments. The run has them all, or takes a newer image |
| A killed run leaves newer files, which spoil the last backup | The restore deletes what the image does not list |
| A recovery needs replaced flushes for their ids, and those may go within four minutes | The ledger has those ids, and the image takes them from there |
| `serve` refuses a copy without `catalog/` | The first leader writes one |
| A file that exists only inside a commit's copy, as a later design of writes may have it | It must be in the ledger to be served, and so is in the image |

`stratum verify` and a node without a leader already read the ledger beside a running leader, so the source needed nothing new.

## Choices

- **No pin, and no delay in deleting ids.** A round that finds an object gone starts again from a newer version, and keeps what it has. Ids go first, newest first, since
  they may live for seconds. An object that is gone in two rounds, and listed in both, is lost, since nothing is deleted while it is listed.
  Keeping replaced segments for a quarter of an hour would help a slow link to a very busy store, at the price of storing every rewrite for that long. It has not been needed,
  but nothing has been measured at full rate.
- **The restore continues the history, and is no recovery.** It writes the same version under the same epochs, so the outcome is what a copy of the stopped store would be. All that
  was proved and simulated of such copies then holds: snapshot numbers are not used twice, and the original's later files count as foreign.
- **A restore deletes only on evidence.** The first sketch deleted every unlisted file wherever it found `backup/`. Somebody who syncs a backup over a store that has lost its
  catalog would have lost all newer rows. So a place counts as a backup only while it has no mark, no commit's copy and no checkpoint of another version, and no file newer than a run's `.begun` marker.
- **The image is named by its snapshot's number,** and the highest counts. Under one fixed name, a late PUT of a killed run could replace a newer image, whose run has deleted the older one's files.
- **A damaged source fails the run.** Copying around it would replace a whole backup with a worse one. Derived objects are the exception, since a store can do without them.
- **The secret is copied.** A new one would keep a leaked backup from reaching the cluster. But whoever puts a lost manifest back from the backup would then split a running cluster.

## Tests

`simulation::backups` runs the random story with a backup beside it that is killed about every other time. After each run a copy of the target is restored, by a node that may be killed
or by a recovery. Its files must be those of one version, by the oracle, and its ids must be exactly those that the ledger's log had by that version.
Of 40 seeds, 23 had a run of several rounds, 19 a killed restore, and 18 a restore that had files to delete.

`accidents::backups` does the same with real nodes, from a folder to S3 and back, and sends every request again.
