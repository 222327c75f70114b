# N: Logs with random uids and no stated time slow writes down as they accumulate

- **State:** partly fixed
- **Test:** `random_uids_of_logs_that_state_no_time_are_ruled_out_by_filters`, `random_uids_whose_filters_outgrow_the_cache_cost_a_few_reads_a_segment`, `a_look_up_that_reads_little_does_not_wait_behind_those_that_read_much`, `commits_are_not_refused_while_segments_are_merged`; for what is open, `known_issue_random_uids_cost_more_reads_once_their_filters_outgrow_the_cache`

## How it showed
Eight clients sent requests of 5,000 logs, each with a random `log.record.uid` and only an observed time, to a node with 256 MiB. Within 2.3 million logs, acks went from 0.2 s to 10 s, and the leader made 1.2 million GETs.
The node peaked at 349 MiB in a second run. Another writer of that tenant once waited 11 s. No record was lost or doubled. Logs with stated times and no uids kept acks at 0.5 s or less for 9 million.

## Cause
The fix of [E05](fixed/E05-retry-changed-on-its-way.md) leaves the observed time out of such a log's id, so that it is known if a Collector reads it again. The id is then ordered by the uid's first 8 bytes.
If those are random, each log is looked up in another page of the index, which is a GET once the index has outgrown the leader's cache.

## Fix
- Each segment has a Bloom filter of 16 bits for each id. The leader caches those of ids without a time in place of their pages, which holds 26 times as many. One new id in a thousand then costs a page of each segment whose range holds it.
- If a filter is not cached, a look-up reads it in place of many pages.
- Beyond its first 64 reads, a look-up takes turns with others at three quarters of the GETs in flight. So one that reads little does not wait behind it.
- Such ids overlap every segment, so their merges are long, and commits were refused while the archiver was busy with one. It now archives the memtable between the segments of a merge.

To order these ids by the observed time would double a log that is read again, which is worse.

## Cost
Four more stored bytes for each record, with the copy, and a hash of each id whenever a segment is written. Segments of earlier builds have no filter until they are merged.

## Still open
The filters of a node with all roles and 256 MiB hold about five million such logs, and those of a catalog node with 16 GiB several billion. Beyond that, each batch reads the filters that do not fit, so acks again get slower as more are stored.
A shard now also has [the memory of the shards that are on other nodes](fixed/KN133-registrars-read-more-each-minute.md), which moves that point for a store whose shards are spread.
No exact index can tell that a random id is new without either some memory for each stored one, or a read. Merges rewrite each such id about eight times for each level, and commits are refused if they fall 256 segments behind.
Set `time_unix_nano`, as `deploy/collector.yaml` does for the logs to which it gives uids, or use ULIDs or UUIDs of version 7.

## Review
A second engineer mixed 210,000 such logs among four times as many other records, under leaders of this build and of 62a37f9, whose segments have no filter. Whole and cut retries were all known, through three takeovers. What is still open was not measured again.
