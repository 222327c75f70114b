# Telling a rolled-back commit from a crash

**The problem.** A restore puts back all but `data/`, from a backup that lacks the last commit. That commit's file is then an upload that the catalog does not
know, which is also what an ingester leaves if it dies before its commit. In the first case its records were acknowledged. In the second their sender has sent them again.

If every row has an identity, a new leader can commit the file in both cases, since a retry is recognised. For the other files it guessed from the times at which objects
had arrived in the bucket. The guess was wrong both ways: [a rollback that kept the times lost records](bugs/fixed/N-file-names-lag-behind-commits.md), and
[a crashed store that was copied doubled them](bugs/fixed/N-a-crashed-store-is-taken-for-a-backup.md). Each repair of it brought a new case. The bytes are the same, so the commit must leave more bytes, where such a restore spares them.

## Options

| | against it |
|---|---|
| Adopt every upload | It ends the loss, and doubles logs without an identity at every crash between an upload and its commit, which is far commoner than such a restore |
| Move `commits/` to `data/commits/` | The plan, and the simplest. But `data/` would then never hold only data files. A search of our tests and of scripts that were written against the documented layout found well over fifty places that take each object there for one, and the markers of `unlisted/` [had to leave that folder](bugs/N-an-upload-outlives-its-retry.md#fix) for this reason. Ticks would need the disk of `data/`. And adoption would have to stay, for a restore that spares only `*.parquet` |
| Name the copy `*.parquet` | It is spared by more restores, and breaks every reader of `data/**/*.parquet` |
| **Put a commit's copy in `data/commits/` only if its file could not be adopted** | Two folders, and a flag in the commit. Chosen |

Only the last was built.

## How it works

The ingester says with each commit whether its file is adoptable. An older ingester says nothing, which counts as no. A version that adds any other file has its copy in `data/commits/`,
and a leader lists both folders. So a catalog that lacks just that version gets it back, and an older one is refused, by the check that was already there.

The newest such copy stays while any file that was named before it is unmerged. After that the merged file's name shows the later version. So a store whose records all have an identity seldom uses
the folder, and in others it is empty once compaction has caught up.

It costs no further PUT from feature level 1 on. Below that the copy goes to both folders, since older nodes read only `commits/`. Each leader's start has one more listing.

## What the first sketch missed

- **A commit can be durable without its copy.** Its leader dies between the two writes, and the next one tells the ingester the stored outcome. So a leader that finds no copy of the last version puts its own first one in `data/commits/`.
- **Adoption had losses of its own,** which mattered more now that the design rests on it. It gave up at its first error. It ran only on a node that led as it started. And it skipped a whole file if any one of its ids was stored,
  as when one of its requests had lost its ack and was sent again sooner than the adoption came. It now tries again, waits until its node leads, and uploads the rows that are left as a flush of their own.

## What stays

A restore that spares the Parquet files and rolls back `data/commits/` has rolled back part of `data/`. Adoption still saves the records that have an identity. For the others the bucket is exactly that of a crash, and no
object that we could add would help, since a restore can always spare less. `stratum recover` keeps those files, and the runbook asks for it after any partial restore.
