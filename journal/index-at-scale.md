# Fourteen days of index

A day of Kestrel is 164 billion records, and no test can hold fourteen. What do its indexes and rollups cost to merge, and to ask?
**Nothing here ran at full size.** Each figure says whether it is measured, simulated or computed.

## The probe
It is in the commit "Probe indexes and rollups at Kestrel's density" (6d84ebb), and was removed because it reaches into private parts.

1. Twelve seconds of the lab's traffic at 1.9M records/s, in an incident, went through real flushes and first merges. That gave **0.94 postings
   a log line and 0.93 a span**, at 3.5 and 3.1 bytes a record. So a day has 122 and 32 billion (computed). It is an upper bound: ids that recur would join a little.
2. Those postings, with new keys and times, filled one 4,096th of the hash space for a whole day, through the real policy and merger.
3. The policy was simulated over a day at every size of part, following one key. That stays, as a test in `compact/src/policy/derived.rs`.
4. Real nodes were given a catalog of 15 such days, 8.7 TB in 150,000 parts, beside 5M real records. One object of each size was real, and
   the S3 stand-in served its bytes for all its like. So look-ups made the requests of a full store, though what they found was in thin files.
5. The sample's rollups were replayed through the real policy and merger: two hours in full, and the hours and minutes of the day between.

The machine's 32 cores were at a load of 30 to 90 throughout. Each figure is one run.

## What would have broken

| | before | now |
|---|---|---|
| objects of today's log index that a look-up reads: median, most (simulated) | 35, 63 | 14, 24 |
| 20 minutes of spans' rollups (measured) | 15 objects that never merge again; all are read for their hours | hours in one object, minutes in one |
| times that a posting is rewritten (simulated) | 24 | 9.8 |
| parts of a day's log index (measured) | 65,536 | 4,096 |
| rows to read for 100 lines of a user who has 1,000 a day (computed from what the index kept) | 571M | 2.8M |
| a filter of traces in each small part, never read (measured) | 2 MB of 27 | none |

- **Nearly full objects never merged.** The largest input had to take in one and a half times its size. From a third of the limit to a half,
  two objects were too few for that and three too large, so they waited for a pause in the writes. Now a merge that fills an object always runs.
- **A part looked quiet between any two cuts of the one above it,** so it was rewritten for every piece that came. Now today's parts never count as quiet.
- **Hashes are even, so all 4,096 parts are due at the same moment,** ahead of data merges. Now four of each size merge at a time.
  The price: 24M records on three nodes of 640 MiB, whose parts are tiny, settled in 197 s, against 135 s before.
- **A key kept 24 time ranges in a service, whatever the density.** A busy service writes 160,000 lines in each second between them.
  Now a key keeps every posting if it has at most 4 for each part of that size: 16,384 in the smallest. Indexes that are not cut are as they were.
- **Footers of small parts are seldom asked for twice,** and would have pushed those of data files out of memory. They now go first.

| a quiet part of today is rewritten to take in (simulated) | rewrites | median objects today |
|---|--:|--:|
| a 16th of its size | 26.5 | 11 |
| a half | 13.2 | 12 |
| as much again | 12.9 | 13 |
| **one and a half times, like any other** | 9.8 | 14 |

A finished day keeps up to four objects for a key: its smallest part, and what had not yet filled the three sizes above. Pushing those down would
save up to three quarters of a look-up's block reads, for one more rewrite. It was not built: any late row brings an object at the top back.

## What merging costs
CPU is that of the merger, without the network. The profile is flat.

| at 1.9M records/s | measured | rewrites | cores | written, and as much read | of which a 20-minute run shows |
|---|---|---|---|---|---|
| indexes | 119 ns a posting; 225 at worst | 9.7, simulated | **2.0**; 3.9 at worst (computed) | 64 MB/s | 5.2 rewrites, so **add 1.0 core**, or 1.8 |
| rollups | 205 to 257 ns a cell | | 0.16 | 1.5 MB/s | all |
| data | [compaction.md](compaction.md) | 2.06, simulated, after 20 minutes or 7 hours | | | all: dense files do not merge beyond five minutes |

A day keeps 565 GB of index and 22 GB of rollups (computed). The largest merge, of 30M postings, took 3.5 s, in a process that peaked at 740 MiB.

## What asking costs
Measured on two query nodes with `--memory 26GiB` and no data cache, for three minutes. 200 engineers asked the everyday kinds. Their searches found few
traces in so thin a store, so 2.5 more a second each found 20. No answer was wrong or failed.

| | p50 / p99, ms | GETs | MB | without the made-up index: p99, GETs |
|---|--:|--:|--:|--:|
| an old trace | 246 / 468 | 58 | 2.2 | 240, 6 |
| an unknown trace | 180 / 361 | 56 | 1.3 | 176, 3 |
| a trace's logs | 310 / 557 | 121 | 4.6 | 365, 21 |
| an id in a body or attribute | 304 / 559 | 123 | 4.7 | 373, 20 |
| **a search for 20 whole traces** | 553 / 1,189 | **1,107** | 32 | |

In all that was 4,400 GETs/s, 140 MB/s and 1.6 cores. The index is two round trips: footers, then blocks. A new node's first look-up took 243 ms, 166 GETs
and 4.5 MB; the same again, 166 ms, 86 GETs and 1.3 MB. The partly merged day is 9 of the 65 made-up objects that it asks.
Traces that share a 16th of the hash space also shared a block here, so a real search would make up to 150 more GETs.

A smallest part of logs has a footer of 119 kB, 236 kB in memory, and blocks of 16 kB. All footers of 14 days would be 21 GB, and no node needs them:
the two largest sizes of part take 60 MB, and their filters up to 500 MB (computed). The nodes filled their share for footers, and peaked at 2.1 GiB in all.

Errors by service over 24 hours, at 40,000 errors a second and with bounds at any nanosecond, on one node. These counts are made up, and were not checked.

| | p50 / p99, ms | GETs | MB | CPU a query |
|---|--:|--:|--:|--:|
| a new node's first | 415 | 90 | 7.4 | |
| 200 engineers, who ask it 2.9 times a second; no cache | 203 / 303 | 42 | 4.5 | 94 ms |
| 200 who ask nothing else, 39 times a second; cached | 127 / 432 | 0.6 | 0.1 | 67 ms |

## From 20M records to 2.5 billion
Mean GETs and MB, measured. The first two columns are ten users without a cache ([docs/benchmarks.md](../docs/benchmarks.md)). The third is the run at the full rate, with
commit 5f1c804: 200 engineers and caches of 20 GiB, while the store grew from 200M. The builds differ, and the cache hides reads, so it is no like-for-like curve.

| | 20M | 200M | up to 2.5B | its p99, ms |
|---|--:|--:|--:|--:|
| an old trace | 14, 1.2 | 15, 2.0 | 6.5, 1.0 | 371 |
| an unknown trace | 8, 0.1 | 4.2, 0.02 | 1.8, 0.03 | 230 |
| a trace's logs | 25, 1.0 | 26, 1.4 | 27, 1.3 | 475 |
| an id in a body or attribute | 25, 0.8 | 30, 2.4 | 56, 10.7 | 936 |
| a search for 20 traces | 12, 3.4 | 43, 13 | 102, 31 | 1,318 |
| errors by service | 4, 0.2 | 5.2, 0.6 | 9.4, 0.9 | 331 |

A node peaked at 305 and 423 MB with the first two sizes ([id-index.md](id-index.md)), and at 16.2 of its 26 GiB with the third, caches included.
A trace is by design four round trips at any size, if nothing is held: the index's footers and blocks, then the files' footers and chunks.

## Projected to full size
The probe has the index of a full store and thin data; the run at the full rate ([full-rate.md](full-rate.md)) has dense data, live writes and little history.
The projection adds the p99 of the one to what the other adds, which overstates, since their slow cases seldom coincide.

| with 200 engineers, p99 | at the full rate, measured | 14 days add | **projected** | target |
|---|--:|--:|--:|--:|
| a trace by id over 14 days | 0.37 s | 0.23 s | **0.6 s** | 2 s |
| errors by service over 24 hours | 0.33 s | at most 0.30 s | **0.6 s** | 10 s |
| an id in a body or attribute | 0.94 s | 0.19 s | 1.1 s | 2 s |
| a search for 20 traces | 1.32 s | at most 1.19 s | up to 2.5 s, **which may miss** | 2 s |

That run's old traces were in thin files, and its dense ones were new and often cached. An old trace of four services must open the dense files that may hold
them in that second: 23 if 1% of rows are up to an hour late, and 102 if up to six hours and some clocks are wrong (simulated). That is one round trip, as it
is for any trace, but of more GETs than were measured. Another 0.3 s for it (a guess) would still be under half the target.

**S3's limit** is 5,500 GETs/s for a prefix. Names are dealt at random over 64 prefixes in each of `data/`, `index/` and `rollup/`, so the index's 4,400 a second
are 70 for each. An object that every look-up reads gets about 70 more (computed). But S3 divides a bucket by prefix only as load grows, and says
SlowDown meanwhile: a bucket's first incident may meet the limit once for all. That was not tested.

## Wrong guesses
- Footers were expected to be too large, and merges too large for memory. Neither is. The trouble was in the policy, whose simulation had only ever played data files.
- The look-up of one trace was expected to be the dear one. It is the search, which pays for twenty: a trace must be whole, so each is looked for in every day.

## Known limits
- A search for 20 traces makes over half of the crowd's GETs, and grows with the retention: about 2,200 for 30 days (computed).
- An id in over 16,384 places a day is still placed roughly, so a search for it in a past day reads most of that window of its services.
- Beyond 1.6 times Kestrel's rate, the smallest parts hold more than one object each: three at three times the rate (simulated).
- Percentiles, and counts by attribute, have no rollup. Their cost at this density is in [full-rate.md](full-rate.md).
