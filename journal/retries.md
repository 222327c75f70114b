# Telling retries from new data

Up to commit 52141bb a request's id was a hash of its bytes. Real clients, at their defaults, showed that wrong in both directions:

| client | what happened |
|---|---|
| Node's SDK, one line logged 20 times | 20 acks and **3 rows**: its times are milliseconds, so the requests were equal |
| six replicas of one Node job | equal batches of 20 lines, of which one was stored |
| an agent and a gateway Collector, with replies lost between them | **2% doubled**: the gateway put each retry into another request |
| a Collector with a disk queue and batching, restarted three times | **13% and 19.5% doubled** |

The ids were also a row each in SlateDB, for the whole retention: 1.3 TB at 10,000 requests a second.

## The rule

[The guarantees](../docs/guarantees.md#acknowledged-means-durable-once) state it, and `dedup/src/identity.rs` applies it. It was chosen by recording Collector 0.165 and the Python, Node,
Go and Java SDKs, once each, and replaying that through a model. A Collector joins blocks (`ResourceLogs`) without changing their bytes, and cuts one only if it has a largest batch.

| option | what the recordings showed |
|---|---|
| an id from the client | none set `log.record.uid` |
| a high-water mark for each source | behind two gateways, 48% of new blocks were behind their source's mark; `file_log` gives a whole fleet one empty resource |
| an id for every log with a nanosecond time | threads that log one line got the same nanosecond 65 times in 160,000 (Go) and 128 in 92,672 (Java): all lost |
| an id for every block | loses Node's lines, as before |
| ids for blocks that could hardly be equal by chance | none lost. Without cuts none doubled, against 7,908; with cuts 4,049, against 13,741 |
| **those, and for pairs of neighbouring logs** | none lost, none doubled. Pairs are nine times as many as blocks, so they stop above about 100,000 records a second |

Where the rule is in doubt it keeps the record, since a double can be seen and a loss cannot.

## Where ids are kept

The full rate is up to 200,000 blocks a second, or 720M in the hour for which they are kept.

| option | |
|---|---|
| a row of the ledger for each id | 15 µs each; it gave out at 147,000 a second |
| one packed row a version, and all of the hour in the memory of the leader and its standbys | 8.7 GB in a model. Not built: after a cold start nothing could be acknowledged until 6 GB had been read, a small leader would have to forget early, and old requests would still need a second mechanism |
| segments as entries of the catalog, like indexes | not built: an entry has one range of times, and these need two, one to look up by and one to expire by. Every query node would hold them too |
| **one packed row a version, moved within seconds to sorted objects under `ids/`, with memory as their cache** | one mechanism for all three kinds of id. A new leader reads 16 MB at most before it answers. The price is a merge tree of our own, which [catalog.md](catalog.md) had avoided, and GETs while the cache is cold |

A lost segment reads as empty, and doubles its retries. Refusing instead would stop every write whose times it covers, for weeks.

**Holds.** In a model of four ingesters in a storm of retries, refusing a commit and rebuilding it built each file 4.6 times. So an ingester asks first, and the leader holds the new ids
for it. A hold is never released: a stored id outranks it, and it lapses within 3 s. A large batch holds only a sample of its ids.

**Commits** at first locked each of their ids. That [brought the leader down under overload](overload.md#a-starved-leader), and they are now validated without locks.

## What it costs

All of this is from a machine that was busy with other work (a load of 30 to 100 on 32 cores), so times are rough.

**An ingester,** by `perf`, as the share of its samples in hashing, the rule and sorting ids. Kestrel's blocks had 8 records. Two profiles of 8 s each:

| | |
|---|---|
| 400,000 records a second: requests and blocks | 3.2% and 3.4% of 3.2 µs a record. The hash of the whole request's bytes is gone |
| 90,000 a second: pairs and spans too | 7.6% and 8.8%, which is 0.03 cores |

**At the full rate,** later: two ingesters took 1.95M gzipped records and 255,000 blocks a second from `stratum-lab load`, with a leader of its own and no compaction. By `perf` over 40 s,
as shares of all three, which used 3.3 µs a record:

| | the ingesters' ids | the leader's ids | all of the leader |
|---|--:|--:|--:|
| with a hold on every block | 3.1% | about 1.5% | 2.4% |
| with a sample held | 3.2% | 0.7% | 1.9% |

The aim was 5%. The ids take 4.0%, or 5.2% if all that the leader does is put down to them. That is one run of each, with a minute of ids and not an hour.
At 90,000 records a second, with pairs and spans and counting the leader, they are still about 9% of the threads that write, which is 3% of a node that also compacts.

**The leader,** by `bench/ids.py`: the S3 stand-in, 200,000 blocks and 10,000 requests a second, 1% of them up to three hours late and 1% up to ten minutes early, and `--memory 12GiB`.
The hour was written straight into segments (commit 6909d2f), because committing it at five times the rate left 13 GB that SlateDB had not yet collected.

| | |
|---|---|
| an hour in the bucket | 6.9 GB for 762M ids |
| in memory | 9.3 bytes an id: 5.8 GB for 628M, in a process of 7.7 GB. The most that any leader took was 9.2 GB |
| processor, with a warm cache and ten minutes of ids | 0.5 cores, before look-ups were made cheaper |
| the first half minute of a new leader, with an hour | 0.8 to 1.4 cores and 17,000 to 21,000 GETs, nearly all for late blocks. Looking up and committing a batch: p50 0.32 to 0.38 s, against 0.18 s warm |
| five minutes of retries at once, 1.4M ids a second, on a cold cache; twice | all recognised, on 3.8 cores. New batches all went through, at p50 0.8 and 1.0 s and p99 1.9 and 2.1 s. One client's acks went from p50 0.26 s to 0.36 and 0.42 s |

| longest wait between one client's acks, in seconds | `kill -9` of the leader | of every node that may lead, and a new start |
|---|---|---|
| commit 52141bb, no other load | 4.1, 4.3, 4.4, 4.6, 4.6, 4.7 | 5.0, 5.1, 5.2, 5.3, 5.6, 5.7 |
| with these ids, no other load | 4.2, 4.6, 5.1 | 4.8, 5.0, 5.3 |
| under the load, ten minutes of ids, no reading ahead | 5.3, 5.3, 5.7 | 5.5, 5.6, 5.8 |
| under the load, an hour of ids | 5.2, 5.2, 5.7 | 5.8, 5.8, 5.9 |

**The aim was no longer than before, and under the full load it is missed by 0.5 to 1 s.** Opening took 1.8 to 2.8 s, against 1.3 to 2.0. A new leader reads ahead, while it opens the ledger, the pages that most
batches need. With that, an hour costs about what ten minutes did without; it was not measured by itself. What remains to try is a standby that follows the packs and segments, which would not help a cold start.
These runs were made before a takeover began to probe the bucket's conditional PUTs.

Takeovers have since become [quicker](sick-nodes.md). On commit 4ffaf70, under the same load with 25 minutes of ids, acks stopped for 1.8, 2.0 and 2.1 s when the leader was killed,
and for 4.8, 5.1 and 5.3 s at a new start. An hour of ids was not run again.

Not measured: more than 36M ids of requests, so no merge beyond the third level outside tests; a leader with less memory than the hour; and clocks on Windows, whose 100 ns digits may pass for finer than they are.

## Tests

The simulation's clients regroup and cut their retries, and send new events with the bytes of earlier ones (`simulation/senders.rs`). In two runs of three the leader has so little memory that it archives
and merges every few seconds. Bugs were planted, one at a time:

| planted | seeds of 1,000 that fail | |
|---|--:|---|
| every block has an identity | 928 | lost |
| one record repeated has an identity | 709 | lost |
| a single log is matched out of a block | 949 | lost |
| an id that is only held counts as stored | 712 | lost |
| no ids for pairs | 865 | doubled |
| no ids for blocks | 685 | doubled |
| two copies in one batch are both kept | 719 | doubled |
| a new leader replays no packs | 802 | doubled |
| no locks on ids between look-up and write, while there were any | 824 | doubled |
| look-ups miss the memtable that is being archived | 319 | doubled |
| a merge drops its last ids | 83 | doubled |
| the sweep deletes a later leader's segments | **0** | only `a_sweep_spares_what_a_later_leader_has_written` covers it |

## What went wrong

- **Equal blocks of one request cancelled each other, even under a key.** A gateway can join a block to its own retry, so that is right without a key. The fault checker sends keyed requests
  of equal one-line blocks, and failed on both seeds. Whoever gives a key means all of the request (commit a320f9f).
- **The checker relied on the old rule.** One of its batches in a thousand has whole microseconds for times, and so no identity. Those now carry a key.
- **Real data has true duplicates.** TrainTicket holds lines that were collected twice, equal to the nanosecond. Sent each in its own block, they are now stored once.
- Look-ups searched a segment for each of a batch's ids at a given time. But most segments have just one id there, from an early clock, and that took a third of the leader's processor. They now start from the smaller side.

## Since then

The lifetimes, the limit on the rate and the 64-bit ids above are gone, and the figures here are of the ids as they were. [record-ids.md](record-ids.md) has what replaced them.
