# RC1: After a recovery, missing records that are sent again get a plain 200 and are not stored

- **State:** partly fixed
- **Found by:** an outside tester, finding 7; it repeated on c796b1d
- **Test:** `accidents::histories::ids_that_were_copied_later_than_the_files_acknowledge_nothing`, `the_records_of_a_lost_file_are_stored_when_they_are_sent_again`; open: `known_issue_the_ids_of_a_lost_file_count_until_a_recovery`. It was seen to fail with the server of c796b1d.

## How it showed
Data files were lost, or a backup had read `ids/` later than `data/`. After `stratum recover` the records were sent again, acknowledged and not stored. With `ids/` read earlier, resent spans were doubled.

## Cause
A recovery took every segment under `ids/`. An id does not say which file holds its rows.

## Fix
A segment's name now tells which leader wrote it ([RC2](RC2-a-second-sync-is-lost.md)), and it holds only what that history had stored by then. It counts only if a checkpoint or a commit's copy of that history is as late, and that one's files are kept (`catalog/src/catalog/vouching.rs`).
If a checkpoint's file is lost, the segments are written again without the ids that may stand for rows of its times. A flush's id counts, when anything is in doubt, only if that file is sound and has all its rows. The verdict is kept in the catalog and its checkpoints, so a segment that comes back later stays forgotten.

A checkpoint now names the top of the list of segments, so their loss shows too. Whenever ids are forgotten or lost, those of spans and of logs with a uid are worked out again from the rows (`dedup/src/named.rs`), and the command says that other logs may be doubled.

## Still open
A node that runs on a store which lacks a listed file still counts that file's ids, until a recovery. Queries of its times fail and name it. The leader's sweep sees the loss, and could void the ids of those times as a recovery does. That was not built: ids would have to count again once the file is put back.

Without any checkpoint, an equal number of rows is taken as proof that the last commit's files are kept. Segments of format 3 have no tags, so those of two histories are told apart only by their versions.

## Runs
32 random histories on real nodes, half on S3 and half on a folder, had syncs under load in any order, lost and returned files, recoveries, and nodes that ran past the grace. Of 34,940 records none was deleted, left out or falsely acknowledged.
Five were doubled by a recovery that exited with 3. When every request was sent again, no log with a uid was doubled, and 2,370 without one were.

## Review
A second engineer ran 126 random recoveries on real nodes, on S3 and a folder, and sent again spans, logs of six kinds and loaded files. None lost a record or acknowledged one falsely.
Aimed cases found [a later request's id](N-a-later-request-vouches-for-a-lost-record.md), and the runs [ids forgotten in silence](N-recover-forgets-ids-in-silence.md).
