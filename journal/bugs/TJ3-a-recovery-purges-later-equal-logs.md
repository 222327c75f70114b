# TJ3: A recovery purges acknowledged logs that equal purged ones

- **State:** fixed for keys; the rest is proved impossible
- **Test:** `accidents::purges::a_recovery_spares_equal_logs_that_were_committed_just_after_a_purge` and `a_recovery_spares_an_uncommitted_upload_under_another_key`; the side that we take: `a_recovery_purges_an_uncommitted_upload_without_a_key`

## How it showed
Independent testing stored 3,000 logs under a second key while a purge searched for their equals. They were acknowledged and spared. A plain `stratum recover` then removed them, and exited with 0. Release 0.2 does too.

## Cause
A recovery matched by content alone in every flush that was *named* before the purge's search, since it might be a lost try of the purged records. But a name holds only the version that its ingester last knew, and says nothing of the commit.

## Fix
Content alone counts only in an upload that is not known to have been committed.

The first attempt took the uploads in question from a list that is filled only when a recovery has warnings, so purged logs came back. TJ4's test and script both caught that before it landed.

The test fails without the fix. The tester's script broke before, and holds now.

## Uploads that are not known to be committed
Those still lost their rows that equal purged ones, though they came under another key. Sparing rows with a key failed at first: a log in a block without an identity keeps only a hash of its request, which looks like the random number of a request that has none.
The upload's ids name its keyed requests, and so those hashes. The purge is given them (`LostTry`), and matches such rows by their identity. That needs no flag for each row, so it also holds for a file that the recovery has cut or purged already.

Its test is the former known issue, with more cases.

## What is left
A row *without* a key in such an upload still goes if it has the time and content of a purged one. In one history it is the lost first try of the purged log, and in another a second event whose commit was lost. Both leave the same objects, and to keep it is [TJ4](fixed/TJ4-a-second-purge-misses-a-rewritten-upload.md).
If the purged log had a key, the histories do differ. But its tombstone has only a hash, which does not show that, and in a block without an identity neither did its row.

A keyed try that was cut otherwise than the purged one is now kept, with its neighbours.
