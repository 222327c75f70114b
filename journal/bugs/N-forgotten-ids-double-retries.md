# N: After a recovery, logs without a uid are doubled when they are sent again

- **State:** proved: no fix is possible for what is left, and [the manual](../../docs/recovery.md#what-holds-afterwards) states it
- **Found by:** the random histories of copies, on b6755203. It came of [an earlier fix](fixed/RC1-lost-records-are-acknowledged.md)
- **Test:** `accidents::resending::records_whose_ids_are_lost_are_known_by_their_rows`, `a_backup_whose_ids_are_newer_than_its_files_stores_just_what_it_lacks`, `a_lost_file_costs_the_records_of_later_ones_nothing`, `selection::tests::rows_that_have_lost_their_ids_make_a_retry_by_the_same_rule`. The first three were seen to fail with the server of 831e09a. The limit: `a_recovery_gives_a_keyed_log_without_a_time_its_id_back`

## How it showed
A running store was backed up ten times. Each copy was recovered, and every request was sent again. On 831e09a that doubled 18,740 records in five of the copies, all of which had needed `--keep-all`.

## Cause
A recovery keeps only the ids whose rows it can show to be there, and it judges whole segments. A backup that reads `ids/` after `commits/` has segments that no witness covers, and those have been merged with all the older ones. One lost file costs the ids of every later time.
Only the ids of spans and uids were worked out again. Those of requests, blocks and pairs cannot be, since a merged file does not say which rows came together.

## Fix
The recovery gives every other live row of those times an id that follows from the row alone, and the leader tells the ingesters which times they are (`dedup/src/row_ids.rs`). A request with rows of those times asks for their ids too.
Such an id is made from a row that was read, so it cannot vouch for a missing one, and the look at the files before an ack covers it as it does the others. The rows that are found are judged by the usual rule: they must have an identity together, and the sender is told unless the match is certain.
A row keeps [a hash of its key](RC3-recover-drops-one-of-two-histories.md#fix), and its id covers that, so requests with a key are known too.

To keep the doubtful segments, and check their matches against the rows, would not have helped where the backup has missed them altogether.

With the fix, the ten backups doubled nothing, and nor did [the 200 histories](../outside-checks.md#random-histories-of-copies-and-recoveries), which had doubled 14,715 records.

## Cost
Such a recovery hashes every row from the oldest affected time on, and stores an id for each log without a uid. Until those rows expire, a request with their times is hashed once more, and asks for about twice as many ids. Other requests cost nothing.
For those times, a block or a run of neighbours also counts as a retry if its logs equal stored ones that never came together. Scattered matches did too, [until a test of recoveries](../testing-recovery.md#scattered-lines).

## Still open
A log that states no time and has no observed time is stamped anew at each try, so its row cannot be found. It is stored twice unless it has a uid and came without a key.
So is a record that was stored under a key by 831e09a or earlier, whose row does not name that key, or a log that it stored in a block without an identity; one that came under a key and was changed between its tries; and those that are left of a larger block without a key, if they are too few to have an identity.

## Review
A second engineer ran 150 recoveries of stores that three releases had written, with folders lost, replaced or overlaid, and sent most requests again. No record was missing afterwards, and the resending doubled only rows of earlier releases. One chain of recoveries that had lost files again and again doubled some by itself, with exit 3. A request of 1,050,000 logs was known by its rows.
[An ingester that was not stopped](fixed/N-an-overlooked-ingester-asks-for-no-rows.md) was missed.

## How it ended
The plain proof, a retry against equal new logs, does not cover a log that came under a key: its row keeps a hash of that key, so it could be found by all but its time.
But a key may be used for several requests, and a row does not say which of them it came in. In one history `[a]` and `[b]` are stored under one key, and `[a]` is retried. In the other `[a, b]` is stored, and a new `[a]` follows.
The rows are the same, the first wants one `a` and the second two, and so it is kept. The test now asserts that.
