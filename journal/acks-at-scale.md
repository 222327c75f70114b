# Acks and the cost of a write, at 1.9M records a second

**The problem.** At the full rate an ack took 691 ms at the median and 1,193 at the p99 (measured), against a target of 500. A record cost 26 µs of CPU over two minutes.

## Acks

Each measure applies only while the leader counts over 200,000 records a second, so a small store's bill and a lone client's ack are as they were.

**These figures are computed.** They come from a Monte Carlo model of three ingesters with cores to spare, with the S3 stand-in's latencies, and vary by about 10 ms. No run at the full rate has been made.

| p50 / p99, ms | alone | with those above it |
|---|--:|--:|
| release 0.3 | 826 / 1,203 | |
| the budget allows a flush for every 32,000 records | 547 / 881 | 547 / 881 |
| the leader's look and each request of a version are sent twice | 745 / 1,048 | 465 / 696 |
| the slowest upload in twenty is sent again | no change | 466 / 689 |
| rows are encoded while the registrars are asked | 767 / 1,136 | 433 / 649 |
| up to four threads encode | 680 / 1,047 | **365 / 576** |
| *not taken:* a flush for every 16,000 records | | 288 / 486 |
| *or* `--flush-interval 50ms` | | 272 / 468 |

**The target is missed at the defaults.** A flush for every 16,000 records was built first, and meets it. But it makes about 110 files a second in place of 53. Every query node reads each one's footer and late rows,
every query of the last minute probes a block for each, and a storm would pass the window's limit of stand-ins. Queries are the main number, so that waits for a full-size run of both. It is `RECORDS_PER_FLUSH` in `ingest/src/linger.rs`.
With many ingesters the same budget means longer waits: eleven wait nearly the whole interval.

- **Hedged versions** reuse what [fast SDKs](quick-acks.md) have. The leader holds the switch on for as long as it has a commit of a busy store. They cost about $500 a month (computed).
- **Hedged uploads gain almost nothing in the model,** whose tail is log-normal. They are kept for the upload that hangs, which otherwise waits over a second for its timeout. The slower one is dropped before the commit is sent.
  What the bucket already has of it may still land, as may any attempt that timed out. Such a file is unknown and older than the purge, so the next sweep deletes it.
- **Encoding early** is wasted if any id is known. So it is done only if the node's last batch was all new, and a flood of retries costs no more than before. Nothing is uploaded before the answer.
- **Threads** take whole row groups, after one pass has cut them. The file has the same bytes on any number, and one thread runs the same code. Helpers are only the encoding pool's idle threads, and share the job's account of memory.
  A fifth of a flush cannot be shared (measured).

One local run of each build, at 260,000 records a second on two nodes, shows only that this path works. Acks were 901 / 6,075 ms before and 579 / 1,139 after, but the machine's load differed.
A record cost 30 µs before and **38 after**. The later build also stores sentences and timelines, and the earlier one fell behind with its merges, so what these measures cost in CPU is not known.

## The MD5 that nobody read

Every upload was hashed, in case its reply did not say how the object is kept. It is now hashed only if that happens, and from the start if the last reply needed it.
Two builds ran side by side, each one node with 66,000 records a second of 3,000 services, at optimization level 1 on a busy machine. MD5 had 444 of 22,640 samples before, and none after: 2.0%, or **0.5 µs a record**.
The whole node went from 26.4 to 26.0 µs, which is within the noise of one run.

## A cache of resources was not built

The guess was that decoding each resource once would save 2.5 µs a record. Call stacks of release 0.3, under the same load and at the same level of optimization, say otherwise.

| of 4,970 samples of the node | |
|---|--:|
| parsing resources and scopes | 53 |
| storing them in rows | 36 |
| hashing them | 20 |
| walking a request for unknown fields | 19 |
| encoding them in a flush | 59 |

That is 3.8% in all, or 1 µs. A cache by bytes could remove the first three, 0.55 µs, and would pay for hashing, comparing and copying an entry that has left the processor's cache (guessed: 0.1 to 0.2).
That is 1.5% of a write, for a second way to an id's hash through four crates. Merges and summaries are 38% of the same profile, and the flush's filter of ids alone is 3.2%.
