# Finding the live files without the catalog

**The problem.** A lost `catalog/` was a lost store, although every row was still in `data/`. That folder also holds files that were
merged, flushes that were refused, and merges that were cut short or overtaken. A file is uploaded before its commit, so it cannot
say which it is.

## Lineage alone is not enough

The first plan was for each merged file to name its inputs and its sibling outputs, and each flushed one its requests. Two histories
then leave the same bucket. A merged file whose inputs are all gone may be live, its inputs collected. Or its compactor was paused and
overtaken, and uploaded it after the winner had itself been merged and collected. Likewise a missing sibling was either never
uploaded, or merged again. The evidence is in deleted files.

| | against it |
|---|---|
| a marker object for each commit | A third PUT before every ack |
| every merged file names all its ancestors' ids | Block ids alone are about a byte a row, for ever (computed), and recovery opens every file |
| **a checkpoint before each round of deletions** | One PUT every four minutes, of about 110 bytes a file (computed) |

The checkpoint closes the question. All that it lists and all that came after is still in the bucket, so **merges after it can simply be
ignored**, whatever became of them. Only the flushes since its commit floor are in doubt, and only those files are opened. A merged
file's inputs are used only if the checkpoints are lost too.

## Flushes

If F holds requests 1 and 2, G holds 1 and 3, and everything stopped before either was rebuilt, either may have been the one that was
committed. Keeping one loses an acknowledged request, and keeping both doubles one. So names of requests are not enough either: a file
says which of its rows lie under each id, and one of the two is cut. That includes the ids of single spans and of pairs of logs, without
which a block that a Collector cut would be doubled. They take 8 bytes an id, about one a row, only in flushed files, and only below the
rate at which such ids are made at all.

A request without an id cannot be matched, so a rebuilt file names the refused ones that it replaces.

A refused flush may repeat a request of last week, whose file is long gone. But an ingester asks the leader about its ids before it
encodes, and the file records a version from before that answer. If that is above the checkpoint's floor, every rival is still in the bucket.
Otherwise the file is kept and marked as doubtful.

At first an ingester went ahead if the leader was silent for a second, and we took such doubts to be rare. Then the checker killed a leader under load and lost the catalog a few
seconds later: **300 files were doubtful, and old requests were doubled** (seed 14002). Of course a leader falls silent around an accident. Now nothing is uploaded before the leader
has answered, and a file's name holds the version from before that answer, so no file that a rebuild opens can have asked too early. A batch that closes during a takeover is acknowledged
an upload later for that. The simulation's writers still skip the question half the time, to test the commit's own check.

## How it is tested

The catalog's simulation rebuilds the list after every upload, deletion, checkpoint and durable version, in every run, and checks
that each stored request is there once. It does so again as if the checkpoints were lost, when a double must be marked and nothing may be missing.

**The first version lost records in 5 runs of 1,000.** It cut a file by ids, as a commit does. But a file can have a request's id and lack a
block of it, which another commit had stored. A third upload of that request was then cut whole and still claimed the block's id, and so the
one file that held the block was cut too. Now a row is a repeat only if a kept file really holds the row at that place under that id. Two of
the five were copies stamped on arrival, of which the earlier had expired and still cut the later. An expired request now cuts nothing.

**The second compared two tries of a request row by row.** A record may be too new on one try and accepted on the next, or become too old, and the
request keeps its id. With different numbers of rows the tries were not compared at all, and were doubled. With equal numbers the wrong rows were cut,
which could lose an acknowledged record. The simulation's verdicts never changed between tries, so it saw neither. Now they do, and a file says where
its requests' refused records lay, so that places count records and not rows.

Four planted bugs were each caught, in this many of 100 runs: deleting without a checkpoint half the time, 66; keeping refused files, 81;
cutting no rows, 99; not opening the recent files that began below the floor, 45.

## The ids

A retry must still be recognised after a recovery. Old ids are in segments under `ids/`, whose list is lost with the catalog. But only durable ids are
ever written to one, so the new list is simply all of them, read from their footers. The newest ids are in the lineage of files that are still there.

Between the two lie ids whose files have been deleted and that are in no segment yet. By default there are none, since ids are archived within five minutes
and files last fifteen. But lifetimes can be short, and archiving can fail.

| | against it |
|---|---|
| delete no file until its ids are archived | A store with short lifetimes would hold its garbage for five minutes, or archive every few seconds |
| every checkpoint holds all unarchived ids | Up to 16 MB more each time, nearly always for nothing |
| **it holds them only if some are older than its floor** | |

A commit that adds no row, as for a regrouped retry, has no file. Giving it one would cost a PUT for each such retry in a storm, so its ids can be lost, and
the guarantees say so.

The simulation checks after each of the same steps, and after each segment is written or deleted, that a rebuild knows every unexpired id that was committed with
a file, and none whose rows it lacks (`simulation/rebuilding_ids.rs`). It caught three planted bugs: ignoring the checkpoint's ids, ignoring those of its recent files, and taking those of refused files.
Its first version failed 14 seeds in error, since it expected a retry's row where the row that it repeated had expired.

## `stratum recover`

`catalog/src/catalog/recovering.rs` lists its steps. Three choices:

- **It never reads the old catalog,** even if that looks sound. A stale one can look sound too, and one path is easier to trust than two.
- **Its first write is a commit's copy** of a version 2^30 beyond any in the bucket. That makes nodes refuse the old catalog, whatever is left of it. The checkpoint that follows is where
  a second attempt starts. The gap keeps a snapshot's number from ever meaning two things.
- **A file that is cut is written as a merge** of the original, since a rebuild already ignores merges after its checkpoint.

The command is tested end to end (`accidents::recovery`), and under load by the checker's `lost-catalog`. Its three seeds, 14001 to 14003, all failed until ingesters always asked first, and then passed.
The simulation runs all of it too ([accidents.md](accidents.md#copies-suspensions-and-recoveries)).

It downloads each file of the last quarter of an hour whole, which at 1.9M records a second would be about 80 GB (computed). It has not been run at that size.
It keeps few of their ids in memory: see [U03](bugs/fixed/U03-recover-memory-and-snapshot.md).

## When more than the catalog is lost

All of the above trusts the checkpoint to be the newest, and the files to be there. That is now checked, and a recovery that cannot be sure stops: see [L03](bugs/fixed/L03-recover-drops-merged-files.md) and [L07](bugs/fixed/L07-recover-without-checkpoints-doubles.md).

## What a recovery goes by, as built

- An old `commits/` is detected by any trace of a later version: the lease, the high-water mark, a checkpoint or a file's name. The first two follow a commit by about a second.
- Other rows must be equal, and the files must show them to be one record: by which files they were merged from, by an id, or by the hash that each row keeps of its key, block or request. Otherwise both are kept, and the command names their files.
- **Unacknowledged uploads may be kept,** as after any timeout. Their requests without an identity are left out if their ingester gave them up, or if the last leader was stopped cleanly and `--keep-all` is not given.
- **Only the ids whose rows are there are kept,** so a missing record that is sent again is stored. A retry that added no record may lose its own ids, but its records are still known by the original ones.
- **Purges hold.** A log without a key that equals a purged one in service, time and content is also taken out of any upload that is not known to be committed. It may be a lost first attempt of the purged log, or a second event, and nothing shows which.
- **A node that you overlooked doubles nothing.** A write that it had under way gets a 503. The new catalog has another path, so a late write to the old one is never read.
- **Earlier snapshots cannot be read,** and the grace period begins anew. The new snapshot's number is at least the bucket's time in microseconds, and above any that this store has used. It is above a copy's too, unless the bucket's clock has gone back.
