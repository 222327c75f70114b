# N: Logs without a uid are doubled if a retry reorders or thins them

- **State:** proved: no fix is possible for what is left, and [the manual](../../docs/deduplication.md#what-cannot-be-decided) states it
- **Test:** `a_retry_whose_logs_are_reordered_is_stored_once`, `a_block_with_certain_times_is_known_in_any_order`, `whatever_the_order_of_its_tries_a_recovery_keeps_each_record_of_a_block_once`,
  `accidents::salvage::ids::a_reordered_retry_is_known_by_the_ids_that_a_recovery_rebuilds`, `logs_that_equal_every_other_one_of_a_stored_block_are_kept`

## How it showed
A block of 40 logs with nanosecond times is stored. It comes again in reverse, and again with every other log left out. Both are stored, and get a plain 200.

## Cause
A log without a uid has no id of its own. Its block has one, and so has each ordered pair of neighbours, and such a retry shares neither.

An exporter's retry keeps its bytes, and a Collector's batching keeps the order. It takes a stage between the tries that sorts, samples or filters, and does so differently the second time.

## Fix
**A whole block is known in any order.** A block that is not sorted by time, and then by hash, also gets the id that it would have if it were. So every order of the same logs shares one id.
A block that is in order has that id already, even if an earlier release stored it. No existing id changes, and the leader sees only one more id of a block.

Only a block with [certain times](../../docs/guarantees.md#acknowledged-means-durable-once), or with a log that has a uid, gets it. Replicas do log the same few lines in the same milliseconds, in different orders.

A recovery compares files by the place of each row under an id. So a file's lineage holds each row's rank in its sorted block. The ranks and these ids are in fields of their own, since an earlier release would take the rows to be in order and cut the wrong ones.

With the second id switched off, the two tests above that are in `dedup` failed. The one in `ingest` is the old known issue less its thinned retry; neither it nor the end-to-end test was run so.

By hand, nodes of 3207f60 and e3ae1b8 each stored a sorted and a shuffled block, and were upgraded. Unchanged and cut retries were known, and so was a reordered one of 3207f60's sorted block.
A recovery without `catalog/` and `ids/` kept once a block that had been uploaded in two orders, a third order was known afterwards, and `verify` passed. A new ingester knew reordered retries under a leader of 3207f60, and that release recovered its files.

**For a thinned block, an id for each log was built and thrown away, since it loses records.** It had the strictest rule that would do: a block was left out only if its times were certain and *every* log of it was stored.
That cured the thinned retry. Then two processes noted the time by `CLOCK_REALTIME_COARSE` for 10 s, one about every millisecond and one every 50 ms, and `dedup` was given those times as one line of one resource, in a block each second.
That clock advances every 4 ms, so the busy one had logged the line at nearly every tick. The attempt left out 123 logs, against 203 that the quiet one sent, and reported none. The present rule left out none, nor did either with a fine clock.
It also took 17,067 ids in place of 8,643.

No other design can do better, since the two histories are the same bytes. In one, a block comes again with some logs filtered out. In the other, a quieter writer logs the same line at some of the same ticks.
One wants those rows once and the other twice, and a double does less harm than a loss. `lines_that_are_all_scattered_over_a_stored_block_may_be_new` holds that, and failed under the attempt.
A run of neighbours [can be mistaken so too](N-a-cached-clock-passes-for-certain.md), but only if both writers log at the very same ticks.

## Cost
An ingester checks whether each block is in order. One that is not is sorted and hashed again, at 16 bytes a log, and has one more id, beside about one for each log. Its file holds a rank for each row until it is merged. The time was not measured.

## Still open
Logs without a `log.record.uid` are stored twice if only some of their block is sent again, or the block is mixed into another, and they have other neighbours than before, as when something samples them between the tries.
So is a whole block in another order, if its times are not certain, as whole milliseconds are not; or if it was stored by e3ae1b8, or out of order by a release up to 3207f60. Give each log a uid before that stage.

No fix is possible that loses nothing. The attempt for thinned blocks is [above](#fix). A block with coarse times in another order has the bytes of a replica's, which logged the same lines in the same milliseconds, and those must be kept.
For a block of an earlier release, the order in which its logs came is in no file.

## Review
A second engineer played 100,000 random histories in `dedup`, with ties in time, equal lines, uids, keys, stamped and refused logs, tries with and without the second id, and recoveries in any order.
No distinct log was lost. It found that [one stored line could cancel two equal ones](N-one-stored-line-cancels-two.md), with or without this fix, which makes that somewhat likelier in a recovery.

Three clients at once then sent each of 150 blocks to two ingesters, twice and shuffled each time. The 6,000 logs made 6,000 rows, where 3207f60 had 31,862.
A reordered retry has new ids, so it waits for a commit, though for no upload. With bucket writes of 0.9 s and clients that hung up after 2.5 s, 47 of 240 sends gave up after 45 s, and no log was lost or doubled. No earlier release was run in this review but 3207f60, alone.

The argument about thinned blocks holds. It holds for a reordered one too, but only if two writers on [a cached clock](N-a-cached-clock-passes-for-certain.md) make the very same block.

## How it ended
The proof was checked again and holds. Its test now asserts the side that is taken.
