# N: Retries are doubled once `ids/` and `id-copies/` have both been lost

- **State:** fixed, but for logs without a time, for which [no fix exists](../N-forgotten-ids-double-retries.md#how-it-ended)
- **Test:** `a_recovery_restores_either_copy_of_the_ids`, `a_recovery_sees_that_ids_were_lost_however_long_the_leader_went_on`, which was seen to fail without its fix; `accidents::resending::so_they_are_as_soon_as_both_copies_of_their_ids_are_gone`, `an_answer_says_which_ids_are_lost_in_both_copies`, `retries_are_known_after_their_ids_are_lost`

## How it showed
In seed 61025 of [the checks from outside](../../outside-checks.md#runs-on-3207f60), on 3207f60, at a load average of about 100. `id-copies/` was deleted with the catalog, and the store was recovered. Three nodes ran just long enough for two counts and some 60 retries, none of which was doubled.
They were killed, `ids/` was deleted with the catalog, and the store was recovered again, with exit 0. Every record was there once. Of some 60 requests that were then sent again, 27 were stored twice.

Seven small cases lost the two folders in turn, 0 to 70 s apart, with and without recoveries. In each the leader had written the copies again in time, and nothing was doubled.

## Cause
A recovery read each segment from whichever copy was left, and left the mending to the leader, which [copies one segment at a time](E09-ids-lost.md#fix). Until it had done so, the store had one copy.
That the nodes of seed 61025 were killed that early is inferred. Two recoveries with no leader between them double the retry every time.

## Fix
As its last step, `stratum recover` lists both folders, and mends each segment of which one copy is missing or of another length, with the leader's code. The new catalog is complete by then, so the step may be interrupted.
A segment that it cannot copy does not fail the recovery: it says so, and the leader tries again. If it finds no ids at all, though the checkpoint lists older data, it says that retries may be stored twice. It still exits with 0, since every record is there once.

With a real node, ten logs were stored and merged, and each folder was lost in turn with the catalog, with a recovery after each. A retry then made 20 rows on 3207f60, and left 10 with the fix, in either order.
That takes half a minute, so the test makes the same losses in memory. It was not itself run without the fix. Seed 61025 was not run again.

## Cost
Two more listings in a recovery. After the loss of a folder it also reads and writes all the ids, which can be as large as the data, eight segments at a time.

## What that left open
If both copies of a segment are lost before a leader or a recovery has mended the first, the retries that it knew are stored twice. A recovery rebuilds ids from the lineage of the flushed files that it opens, about the last quarter of an hour's.
It does not open older flushed files, which compaction has mostly replaced by then. It [now notices](RC1-lost-records-are-acknowledged.md) if segments that the checkpoint names are gone.
A tester of 08b98cda found that it mostly did not, if the leader had run on: any newer segment that overlapped a lost one passed for its merge, and once that had been merged as if empty, no checkpoint named it.
Now no segment that the checkpoint names passes for another's merge, and the list of segments keeps the time of the newest row whose id a merge or a new list has lacked (`Manifest::lost_through`).
A loss since the last checkpoint can still be hidden by newer segments. To be sure, move both folders away before the recovery.

When it does notice, records are [known by their rows](../N-forgotten-ids-double-retries.md) from then on, with the limits that are listed there. Until a recovery has run, the retries are doubled.

Keep versions in the bucket, or a backup. Put back either folder, and run `stratum recover` again.

With a checkpoint of format 3, the warning that there are no ids is also given on a sound store that never had any, because none of its logs had an identity and no request a key. It needs a checkpoint that lists a merged file, or one from an earlier recovery.
Such requests are indeed stored again if they are resent, but nothing was lost and no backup would help. The bucket does not show which it is, so the warning names both. The recovery is right, and exits with 0.

## Review
A second engineer deleted only the catalog of 18 sound stores of six requests each, written by this build, 3207f60 and e3ae1b8, and stopped or killed after 0 to 75 s. Those of e3ae1b8 needed `--keep-all`. Every recovery had the right number of records.
None of the nine with fine times gave the warning, and the six of those that were sent their requests again stored nothing twice. Of the nine without ids, the three that had been merged gave the warning, which then spoke only of a loss.
The copying of segments was only read.
Another engineer killed and recovered sound stores again and again under load, with short lifetimes, and some from earlier releases. No recovery said that ids were lost, and no retry was doubled.

## How it ended
[Stored rows now answer old retries](../../id-window.md). A look-up that meets a lost section says so in its answer, and so does the manifest once a merge has lacked one. The ingester then compares the request with the stored rows of those times, with no recovery.
A log with a uid and no time of any kind still needs `stratum recover`, since only a read of every row finds it. The test asserts that too.
The test of the known issue asked the index alone whether it knew a retry. It now asserts only that the recovery tells of the loss, and the test with real nodes takes its place.
