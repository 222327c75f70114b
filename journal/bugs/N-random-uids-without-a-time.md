# N: Logs with random uids and no stated time slow writes down as they accumulate

- **State:** open
- **Test:** `known_issue_random_uids_of_logs_that_state_no_time_cost_a_read_each`

## How it showed
Eight clients sent requests of 5,000 logs, each with a random `log.record.uid` and only an observed time, to a node with 256 MiB. Within 2.3 million logs, acks went from 0.2 s to 10 s, and the leader made 1.2 million GETs.
The node peaked at 349 MiB in a second run. Another writer of that tenant once waited 11 s. No record was lost or doubled. Logs with stated times and no uids kept acks at 0.5 s or less for 9 million.

## Cause
The fix of [E05](E05-retry-changed-on-its-way.md) leaves the observed time out of such a log's id, so that it is known if a Collector reads it again. The id is then ordered by the uid's first 8 bytes.
If those are random, each log is looked up in another page of the index, which is a GET once the index has outgrown the leader's cache.

## Fix
A look-up now reads at most 32 pages of a segment at once (`a_look_up_that_wants_every_page_reads_a_few_at_a_time`). The node then peaked at 208 MiB, in a run of 1.6 million logs, but acks still took up to 17 s.
With 8 pages, writes with scattered times were three times slower. To order these ids by the observed time would double a log that is read again, which is worse. The plan is a Bloom filter for each segment of ids without a time, so that a new id costs no page.

## Cost
A look-up that wants every page of a segment takes up to eight rounds of GETs.

## Still open
If logs have random uids, such as UUIDs of version 4, and no `time_unix_nano`, their acks get slower as more are stored, and each log can cost a GET. Set that time, as `deploy/collector.yaml` does for the logs to which it gives uids, or use ULIDs or UUIDs of version 7.
