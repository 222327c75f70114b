# RC1: After a recovery, missing records that are sent again get a plain 200 and are not stored

- **State:** fixed
- **Found by:** an outside tester, finding 7; it repeated on c796b1d
- **Test:** `accidents::histories::ids_that_were_copied_later_than_the_files_acknowledge_nothing`, `the_records_of_a_lost_file_are_stored_when_they_are_sent_again`, `no_record_is_acknowledged_by_a_file_that_is_lost_or_damaged`. The first two were seen to fail with the server of c796b1d, and the last with that of 79a50df0.

## How it showed
Data files were lost, or a backup had read `ids/` later than `data/`. After `stratum recover` the records were sent again, acknowledged and not stored. With `ids/` read earlier, resent spans were doubled.

## Cause
A recovery took every segment under `ids/`. An id does not say which file holds its rows.

## Fix
A segment's name now tells which leader wrote it ([RC2](RC2-a-second-sync-is-lost.md)), and it holds only what that history had stored by then. It counts only if a checkpoint or a commit's copy of that history is as late, and that one's files are kept (`catalog/src/catalog/vouching.rs`).
If a checkpoint's file is lost, the segments are written again without the ids that may stand for rows of its times. A flush's id counts, when anything is in doubt, only if that file is sound and has all its rows. The verdict is kept in the catalog and its checkpoints, so a segment that comes back later stays forgotten.

A checkpoint now names the top of the list of segments, so their loss shows too. Whenever ids are forgotten or lost, those of spans and of logs with a uid are worked out again from the rows (`dedup/src/stored_rows.rs`). Other logs were at first doubled, and are now [known by their rows](../N-forgotten-ids-double-retries.md).

## Before a recovery
A node that ran on a store which lacked a listed file still counted that file's ids. Now no row is left out as a retry until the ingester has looked (`ingest/src/audit.rs`).
The leader names the live files that overlap the matched rows in time and service. Each must be there at its full length, and its footer and the overlapping row groups must match their checksums.
Otherwise the request gets a 503 that names the file and the cure. Storing it instead would double the rows of sound files, at every retry, and those of a file that is put back.
A recovery [lists such a file no longer](N-a-lost-files-records-count-twice.md).

## Cost
The ack of a retry takes one more call to the leader, a HEAD and a GET for each such file, and a read of those row groups, at most once a minute on each node. A file of up to 256 KiB takes one GET in all.
At first the three requests went one after the other, and `sickness::a_bucket_whose_reads_take_four_seconds_still_takes_writes` never had its retry acknowledged. The look fails while data files cannot be read.
New records cost nothing, and wait [at most half a second](N-new-writes-wait-for-anothers-retry.md) for the retries in their batch, unless they share a request with stored ones.

## Limits
A disk can spoil bytes within a minute of a look. A log that was stamped on arrival, and is known only by its pair with a neighbour, is sought at that neighbour's time.
A loaded line that an earlier load gave another service is checked only for the presence of its file. A leader of c796b1d names no files, so nothing is checked while one leads.

Without any checkpoint, an equal number of rows is taken as proof that the last commit's files are kept. Segments of format 3 have no tags, so those of two histories are told apart only by their versions.

## Runs
32 random histories on real nodes, half on S3 and half on a folder, had syncs under load in any order, lost and returned files, recoveries, and nodes that ran past the grace. Of 34,940 records none was deleted, left out or falsely acknowledged.
Five were doubled by a recovery that exited with 3. When every request was sent again, no log with a uid was doubled, and 2,370 without one were.

## Review
A second engineer ran 126 random recoveries on real nodes, on S3 and a folder, and sent again spans, logs of six kinds and loaded files. None lost a record or acknowledged one falsely.
Aimed cases found [a later request's id](N-a-later-request-vouches-for-a-lost-record.md), and the runs [ids forgotten in silence](N-recover-forgets-ids-in-silence.md).

A third engineer tried the look before an ack on files of c796b1d, under throttling, and through kills under load. It named no sound file as lost. But [new records waited for it](N-new-writes-wait-for-anothers-retry.md), and [it read too much](N-a-sparse-retry-reads-too-much.md).
