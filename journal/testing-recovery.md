# An independent test of backups and partial restores

Real nodes took five kinds of request: logs with nanoseconds, with a uid, with a key, with no identity, and spans. Each restore was held against the record of what had been sent:
every request that was acknowledged before the run began is there, whole and once. Then mostly all that had an identity was sent again, and had to be there exactly once.

## What held

| | |
|---|---|
| Kills | 18 runs that were killed at random, on a busy S3 that failed 3% of its requests, while leaders were killed and paused. 18 kills of a node as it restored |
| Several runs | One paused past its lease while another finished, or while three nodes restored the backup. Three at once, which took turns |
| Sources | The last release under load with three tenants. A recovered store, a restored backup, a backup. A store that had lost its ids |
| A slow link | With 0.8 s a round trip and lifetimes of 14 s, a run was stopped after two minutes and two rounds. The earlier backup was whole |
| Targets | The store itself, a link to it, a restored backup and a newer backup are refused |
| Damage | A file that is missing, cut short, another file, or changed where Stratum reads it fails the run. A change elsewhere, as in Parquet's own footer, is copied, and the rows are right |
| Expiry | Expired rows leave the backup. Those that came of age in a backup come back if the retention is raised within the grace |
| Partial restores | 16 rollbacks of all but `data/`, of one to three requests, at levels 0 and 1. Each started whole, or was refused and then recovered whole |
| Swapped files | `--keep-all` kept every record once. Logs with a key and no time double if they are then sent again, as the runbook says |

## What did not

[A backup of a store that was just partly restored](bugs/fixed/N-a-backup-of-a-partly-restored-store.md) lacks its last commit.

`--to` may be a folder with other files, a folder in the store, or the store's parent. None of those is refused, though the last two write into the store. Nothing was overwritten or deleted.

### Scattered lines

After a recovery had lost ids, any two lines of a block that equalled live rows were left out, wherever they stood. Ids need a whole block or a run of neighbours. The simulation met this in 5 of 40 seeds,
and its oracle had been made to excuse every new line that a reply counted. That matched the documents, but those promised too little: the lines were lost on less evidence than any id would need.

Rows now need a run of neighbours too (`scattered_lines_that_equal_live_rows_are_kept_as_they_are_by_ids`). The price is that a retry doubles the lone survivors of a block whose other rows were in a lost file.

With no excuse at all, the 40 seeds then passed, and 4 of the next 200 failed. The first guess was a new line beside a piece that had been stored after the recovery. That case was real, and is closed, but the same seeds failed again.
Each had a block of one log, never stored, whose line a larger block had stored meanwhile. A row's id does not say in which block it came, so that looks just like the retry of a block of one, and the reply counts it.
The oracle now excuses a line only if it is counted, is of the recovery's times, equals a stored row, and is a whole block or beside another that is left out. 240 seeds pass.

Two matches are still wider than those of ids. A run may equal rows that never came together, and is silent if its times are certain. And one equal row under the same key is enough.

## The changed tests

- `accidents::put_back` asserts the same count, at once, and now also for a rollback that keeps times. But it falls back on `stratum recover` if the node refuses, so it would still pass if no node mended its catalog. `a_catalog_that_lacks_only_its_last_commit_gets_it_back` covers that in the simulation.
- `so_is_one_of_a_log_with_neither` had a node adopt such a file after a restore that spared only Parquet files. Its successor keeps `data/commits/`, and wants a refusal and a recovery. That is a narrower promise, [by design](last-commit.md#what-stays).
