# N: `recover --keep-all` doubles the merges that an earlier recovery set aside

- **State:** partly fixed
- **Test:** none of its own. The fix and its tests are [those of the markers](N-an-upload-outlives-its-retry.md); what is open is of the kind of `rebuild::tests::known_issue_two_merges_that_shared_only_some_inputs_double_their_rows`

## How it showed
In the [check from outside](../outside-checks.md) of 646a48f, seed 58025. A store of 7,640 logs had been recovered four times, and had each once. Then it lost the catalog, both copies of the checkpoint and `unlisted/`.
`stratum recover --keep-all` exited with 3, and the store had 16,040 rows. None was lost.

The small case (seed 58330) needs no failed upload and no retry:

1. After a checkpoint, 40 files of 100 logs are flushed and merged.
2. `catalog/` is lost. `stratum recover` exits with 0, and every log is there once.
3. The nodes merge those 40 files again, and delete them.
4. `catalog/` and both copies of the checkpoint are lost. `--keep-all` exits with 3.

All 4,000 logs are then there twice if `commits/` is lost too, or `unlisted/` is, or a plain recovery came just before step 4 with no node started since. With none of those three, each is there once.

## Cause
This is inferred from the logs and the command's output, not from the code. A recovery keeps the flushes since its checkpoint, and not their merges. Those merges wait out the grace as unknown objects, so for a day the bucket has two merged copies of the rows,
and soon no inputs. Only a checkpoint or [a marker](N-an-upload-outlives-its-retry.md) says which copy is live. Two merges that shared only some inputs [are both kept](N-keep-all-doubles-records.md).

So that case is not rare: every recovery prepares it, for all the records that had been merged since its checkpoint.

## Fix
Since 728466b a recovery marks the files that it leaves out and writes the list of live files, and the markers can be used without `commits/`.
On a build of that change from a few minutes before it was committed, the small case (seed 58430) doubled nothing with `commits/` lost, or straight after a plain recovery.

## Still open
With `unlisted/` lost beside the catalog and both checkpoints, within the grace after an earlier recovery, that run still doubled all 4,000 logs. Put a checkpoint back from a backup before `--keep-all`.
