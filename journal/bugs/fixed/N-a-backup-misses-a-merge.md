# N: A recovery doubles records if a merge between two files is missing

- **State:** fixed
- **Found by:** a tester of 79a50df, in three ways
- **Test:** `accidents::histories::a_backup_that_missed_a_merge_between_two_others_has_each_record_once`, and `rebuild::random_tests::a_copy_that_has_every_flush_and_only_some_merges_has_each_record_once`

## How it showed
After `recover --keep-all`, with no retry and no damage:
- A running store was backed up as the runbook says. The listing missed one merge's output and found the next one's: 510 of 7,650 spans were there twice.
- A backup on top of an earlier one was cut short: 60 rows for 40.
- One output of a merge was lost, and the other had been merged again: 24 rows for 16.

## Cause
A lineage named only its direct inputs. With one of those gone, nothing tied a file to the sound files that its rows had come from, so both were kept.

## Fix
A merged file names its ancestors, each with the times of which it has all their rows, and gives way to those that are sound (`rebuild/ancestors.rs`).
To give way to every older file would have needed no new field, but would have taken equal lines of unrelated files for one.
An output of a merge that divides services has all rows only of its own range of those. So an ancestor has a range of services too, which earlier releases do not see. Both random tests now run with such merges as well. The one for doubles then allows those of [merges that share a lost input](../N-keep-all-doubles-records.md).

## Cost
Up to 20 KiB in a merged file, and 5 KiB in a small one.

## Still open
Where a file does not name an ancestor, their shared rows are still kept twice, with exit 3 (`files_that_no_lineage_ties_together_are_all_kept`): beyond 512 to 2,048 ancestors, and across a merge that an earlier build made, that divided its rows at a service whose name has over 44 bytes, or that joined files of different retention rules.

## Review
A further engineer read how ancestors pass through windows and classes, and ran six random histories of backups on real nodes. No recovery lost or doubled a record.
Another read the random tests of merges that divide services. Their earlier cases are unchanged. Those that the test for doubles left out are now checked for losses.

## How it ended
[`stratum backup`](../../backup.md) copies one version's files, so its copy has no gap and needs no recovery. A plain copy of a running store counts as salvage, where files that nothing ties together are all kept.
