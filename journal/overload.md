# Overload

**Problem.** Offered five times what it can take, a cluster must go on acking over 80% of its peak. The test is `stratum-lab check --scenario overload
--duration 60s`, which confines three servers to one core. Builds and machines are named in [faults.md](faults.md).

## Queries against acks

On quiet hardware overload was far worse than the 66% first seen: **36%** of the peak (build A). I expected the cost of reading refused bodies. But
the checker's queries go on meanwhile, over ever more rows, and in build B they had 29% of the core. A query's GETs also shared the threads and
connections of commits, and its call to the leader could open a connection that a later commit then waited on.

`--scenario overload --duration 60s --settle 1s` on build B, two at a time; the share of the peak in each run:

| queries' GETs | niceness of reads | freed pages near `--memory` | acked of peak |
|---|---|---|---|
| on the threads of writes | 0 | none kept | 60% |
| on their own | 0 | none kept; kept 100 ms | 64%; 67% |
| on their own | 5 | none kept; kept 100 or 500 ms; as usual | 81, 96%; 84, 87, 114%; 71% |
| on their own | 8 | none kept; kept 100 or 500 ms | 95, 101%; 73, 103, 109, 112% |
| **on their own** | **10** | none kept; **kept 100** or 500 ms | 81, 108%; 73, 90, 113% |

The machines' own wandering drowns most of that, so profiles chose (ten shorter runs under `perf`, 74% to 130%). In overload, reads took 23% of
the core at niceness 5, 10% at 8 and 6% at 10. The kernel took 24% for writes when no freed pages were kept, and 13 to 15% when they were kept for 100 ms, no more than with
no purging at all. Reading refused bodies is within that.

The builds that landed, under `--scenario overload --duration 60s`, one to a machine:

| build | acked of peak |
|---|---|
| C | 130%, 106%, **79%** |
| D | 96%, 90%, 87%, **78%**, and one machine lost; 30 s under `perf`: 88, 94, 106, 112% |
| E | 98%, 91%, 88% |

The peak is the best of three spells of 7.5 s, and these machines wander by more than the margin.

The price is that about 45% of the checker's queries time out in such a run, against 22% before, and that other programs on the same cores also outrank a
node's queries if it ingests. Switching the priority only under overload would be better, but a thread cannot get its priority back.
The end-to-end tests that need no outside tools passed beside 16 and 40 busy loops on 8 cores.

**The wedged node** of [checker.md](checker.md) did not come back, even on build A. The nearest I got was a node without a cache,
on one core shared with 60 busy loops, under 60 endless scans with a deadline of 5 s:

| build | ack p50 / p99 | slowest `/ready` | slowest 504 |
|---|---|---|---|
| A | 1.56 / 3.75 s | 1.69 s | 7.5 s |
| C | 0.36 / 0.96 s | 0.77 s | 17.1 s |
| E | 0.38 / 1.57 s | 0.98 s | 6.2 s |

A starved thread's timer is late too, so the deadlines of SQL, search and Jaeger are also kept on the threads of writes. That of Flight is not.

## What a refusal costs

Two of those eleven runs of a minute had failed, so I profiled build G at its peak and in overload (once, on a busy machine; it acked 84%). Per cent of the core:

| | at the peak | in overload |
|---|---|---|
| the kernel, receiving | 1.5 | 7.2, of which 6.0 is copying |
| the kernel, sending | 1.0 | 2.5 |
| hyper, axum and tokio | 3.4 | 6.2 |
| page faults | 6.6 | 1.2 |
| queries | 8.4 | 5.1 |

So it was the refused bodies after all, which I had dismissed above. It was not accepting connections, purging or small batches (24,000 records a file, against 19,000),
and under 1 refusal in 100 came from the full queue for decoding, which may refuse a body after keeping it.

| option | verdict |
|---|---|
| close without reading | The client sees a reset, and not the 429 with its `Retry-After` |
| hold refusals back, so that clients offer less | It would pass by making the overload less than fivefold |
| read refused bodies at a low priority | It takes the time from queries, which have little left |
| **have the kernel drop them (`MSG_TRUNC`)** | Kept (`net/src/discard.rs`), and the only one built. It works for HTTP/1 without TLS. Under TLS or gRPC a refused body is still copied, and those were not measured |

The runs were chosen beforehand: twelve seeds for each build, four at a time on a rented machine of 32 cores with nothing else on it, the builds taking turns. Its host had other tenants,
so each row says for how many CPU-seconds the machine waited for its host in those 200 s.

| build | seeds | waited | acked of peak | thousands a second, acked |
|---|---|---|---|---|
| G | 1 to 4 | 1 | 90, 91, 88, 86% | 375 to 401 |
| G | 5 to 8 | 263 | **56, 49, 43, 56%** | 186 to 217 |
| G | 9 to 12 | 3 | 100, 84, 88, 91% | 340 to 350 |
| H | 1 to 4 | 5 | 92, 88, 90, 104% | 389 to 402 |
| H | 5 to 8 | 59 | **79.6**, 88, 81, 95% | 293 to 310 |
| H | 9 to 12 | 10 | 102, 96, 98, 93% | 418 to 430 |
| the commit before I | 21 to 24 | 19 | 99, 106, 96, 89% | 352 to 375 |
| the commit before I | 25 to 28 | 327 | **74, 73, 70**, 83% | 252 to 267 |
| the commit before I | 29 to 32 | 56 | 101, 101, 91, 94% | 350 to 357 |
| I | 21 to 24 | 70 | 92, 89, 85, 91% | 345 to 366 |
| I | 25 to 28 | 36 | 86, 86, 84, 100% | 366 to 383 |
| I | 29 to 32 | 29 | 92, 84, 91, 94% | 327 to 342 |

**Build I passed 12 of 12, with a median of 90% and 84% at least. With the kernel dropping bodies, 32 of 36 runs passed in all; without, 8 of 12.** Every failure
came in a round whose host kept it waiting for 59 s or more, though one such round passed. No server can make up for a core that is taken away after its peak was measured, so expect this test to fail now and then on a shared host.

In the quiet rounds the median went from 89% (G) to 94% (H), and the kernel's share in overload from 11% to 8%. The peak did not fall (median 419,000 a second, then 438,000),
and queries kept 4 to 5% of the core, with three in ten answered, before and after. What is left of refusing is about 5% of the core, spread thinly.

I's sweep of freed memory may cost something. Its median is 8 points under that of the commit before it, leaving out the starved round. But both acked the same in
overload (a median of 356,000), and the difference is in the peaks, which a sweep cannot raise. Its kernel share is about one point higher.

One more run of H, under `perf` while the load average fell and rose around 90, gave 137%, and says nothing.

## Degraded flushing

Two runs in ten still failed on 5f1c804 (78 and 79%), so a swamped node had to do less for each record than a busy one. Per cent of the core, by `perf`, one run each.
The first column mixes the three spells; in the best of them, writes had 92% and reads 6%.

| | 5f1c804, finding the peak | in overload | with degraded flushing, in overload |
|---|---|---|---|
| decoding and building rows | 22.5 | 26.6 | 32.1 |
| sorting and encoding | 11.5 | 15.9 | 17.6 |
| **bloom filters of ids** | 8.9 | **11.9** | **0.3** |
| zstd | 8.4 | 10.9 | 12.4 |
| copying, allocating and the rest | 11.4 | 16.5 | 18.3 |
| hyper, axum and tokio | 3.1 | 4.9 | 5.3 |
| the kernel, without page faults | 4.1 | 7.3 | 8.1 |
| page faults | 5.3 | 0.8 | 1.1 |
| queries and their transfers | 24.7 | 5.1 | 4.7 |

| option | verdict |
|---|---|
| make merges yield | They already do, and in this scenario they run on other cores |
| take more from queries | They have 5% left |
| cheaper refusals still | About 5% of the core, in pieces of 1% or so. Even at no cost that gives only 100% |
| keep more freed pages | Faults are 1%. But nodes run at up to 700 MiB, and from 704 MiB none are kept |
| zstd at level -1, -3 or -7 | Tried as a setting, and not committed. On Kestrel its share falls from 14% to 11, 10 and 9%, and files grow by 19, 24 and 36%. In overload, -3 left decoding and encoding the same 49.7% of the core |
| **no bloom filters while swamped** | Kept (`ingest/src/pressure.rs`) |

A node is swamped if in the last second it refused most writes while decoding and encoding had a job for every core. So a short burst does not cost the filters, and nor does
a slow bucket, where degraded flushing would not help. No file was degraded while a peak was being measured, and about all were from 15 s into the overload.

Seeds 2001 to 2010, chosen beforehand. The two builds ran side by side on six cores each, and swapped cores each time. Others' work kept the machine's load average at 54 to 81.
Rates are thousands of records a second.

| seed | before: peak | acked | share | with degraded flushing: peak | acked | share |
|---|---|---|---|---|---|---|
| 2001 | 410 | 355 | 86% | 432 | 418 | 97% |
| 2002 | 403 | 347 | 86% | 398 | 448 | 113% |
| 2003 | 349 | 377 | 108% | 436 | 479 | 110% |
| 2004 | 461 | 429 | 93% | 436 | 440 | 101% |
| 2005 | 462 | 416 | 90% | 442 | 511 | 116% |
| 2006 | 424 | 400 | 94% | 425 | 483 | 113% |
| 2007 | 451 | 412 | 91% | 466 | 490 | 105% |
| 2008 | 414 | 396 | 96% | 418 | 492 | 118% |
| 2009 | 413 | 395 | 96% | 451 | 528 | 117% |
| 2010 | 457 | 370 | 81% | 430 | 450 | 105% |
| median | 419 | 395 | **92%** | 434 | 481 | **111%** |

A record acked in overload cost 2.08 µs of the core, against 2.53. That is 22% more records, where the profiles account for 14 to 17%; the peaks, which degraded flushing does not touch, differ by 4%.
The checker's queries were answered as often (59% of them, against 60%), memory peaked alike (719 and 717 MiB), and the settled store has 36 bytes a record either way.
A run takes 15 s longer, with more records to merge and audit. Three trials under `perf` came first, on seed 1: 94% before, 100% with degraded flushing, and 115% with zstd at -3 as well.

**The price is paid by look-ups**, until the file's first merge. Over 4M records of Kestrel in 48 unmerged files, on a node without a cache and a bucket without latency, twice each:

| | with filters | degraded |
|---|---|---|
| a trace by its id | 3 MB, 9 to 10 ms | 38 MB, 29 to 36 ms |
| an id in the bodies | 12 MB, 29 to 30 ms | 106 MB, 123 to 130 ms |
| a word in the bodies | 102 MB, 119 to 125 ms | 101 MB, 107 to 119 ms |

Where compaction shares the swamped cores, that lasts as long as the overload. I had ruled this out before for that reason. But a refused record cannot be looked up at all, and its sender may drop it.
Expect less of a gain on other data: filters are 6% of writing Kestrel, and 12% of writing the checker's records.

## The same seeds, before and after degraded flushing

Seeds 1001 to 1010, one after another on a virtual machine of 8 cores with nothing else on it. We did not record how long the host kept the machine waiting.

| build | acked of peak, % | peak, thousands a second | acked |
|---|---|---|---|
| 5f1c804, before | 85, **78**, 89, 83, 101, 92, 99, 89, **79**, 91 | 446 to 626 | 395 to 517 |
| e1dc23f, and seeds 1011 and 1012 | 110, 131, 93, 92, 119, 123, 104, 121, 117, 122, 164, 105 | 362 to 533 | 424 to 610 |

It was another machine, whose peaks were lower, so the runs side by side above are the fair comparison. A share over 100% does not mean that overload makes a node faster:
it writes cheaper files, and compaction pays later. [checker.md](checker.md) has the runs of later builds.

## A starved leader

With [ids for single records](retries.md), four runs in eight acked only 43 to 74% of their peak. On commit 7686fac three more runs in four failed, at 25, 61 and 77%.
Our guess was that the ids simply cost too much processor. They took about a fifth of the core, which explains a lower peak and not a fall below it.

The nodes' own counters did. In the run that acked 25%, the leader wrote the catalog **241 times in the first 21 s, and 12 times in the last 35**. Acks took 6 s or more, so the memory for
writes was full of batches that waited for their commits, and clients timed out and sent again what had been stored.

The leader locked every id of a commit in a hash table, and the one task that writes the catalog released those locks: 3.3% of the core in cache misses, and merging the ids about as much again.
But that task's thread is one of some thirty that want the core, so it could not get that much. And ids of records stop only above 125,000 *committed* records a second, so a cluster
that had fallen below that never got rid of them. The runs that passed were those that had crossed it in time.

| option | verdict |
|---|---|
| no ids of records while a node is swamped | Not built. A storm of retries after an outage is an overload too, and is what they are for |
| lock a range of times, not each id | All fresh commits overlap, so one would go into each version |
| compare each commit with every other in flight | Quadratic: hundreds are in flight with 500 ingesters |
| **no locks: compare a commit with the packs that were published since its look-up** | Kept (cf514db, `dedup/src/index/validation.rs`). It is a merge of sorted lists |

With it, a large batch holds only a sample of its ids, since a hold is a hint, and an id is a block of AES in place of a BLAKE3 hash (2% of the core, to 0.5%).
Hash tables went from 7 or 8% of the core in overload to what they were without ids.

**Then one run in six acked 3%.** The leader had lost its lease, and so had its successor. Renewals were tasks on the threads that also read and refuse a thousand requests a second,
and waited their turn there. Queries had been moved off those threads long ago for the same reason, but nobody had asked whether writes could do it. Now the catalog and the calls between
nodes have threads and connections of their own (46dba92).

**Then a quicker takeover undid some of that.** Followers had begun to depose a leader that answers no ping in 600 ms. In three runs of eight they deposed one that was only busy. Each successor took 3 s to open
the catalog, and seed 13004, with two of them, acked 57%. Now a node that has itself refused a write for want of processor in the last 5 s waits for the lease to stop changing, as it used to (fd59c84).
An idle follower still deposes a leader that is that slow, which moves the lead to where there is room.

On virtual machines of 8 cores whose hosts were shared with a dozen others under load. Rates are thousands of records a second.

| build | seed: peak, acked |
|---|---|
| 52141bb | 11040: 306, 395. 11041: 302, 410. 12040: 510, 496. 12070: 329, 447. Under `perf`, **11040: 510, 342** |
| 7686fac, under `perf` | 11040: 222, 225. **11041: 172, 105. 12040: 150, 116. 12070: 250, 63** |
| without locks | 11040: 218, 359, and **321, 8**. 11041: 290, 485. 12040: 181, 285, and 281, 327. 12070: 259, 408 |
| and with threads of its own | 11040: 293, 340, and 355, 530. 11041: 315, 429. 12040: 348, 456. 12070: 275, 428. 13001: 174, 268 |
| and with pings | 11040: 196, 361. 11041: 199, 316. 12040: 318, 387. 12070: 370, 501. 13002: 356, 447. 13003: 357, 485. **13004: 277, 159**. With a busy loop on the same core, 13010: 213, 266 |
| **fd59c84** | 11040: 302, 373. 11041: 266, 341. 12040: 311, 398. 12070: 318, 366. 13004: 337, 504. 13005: 314, 376. No leader lost its lease |

A share far above 100% has a second reason now: the peak is measured in the first 30 s, while records still get ids, and they have stopped by the overload.
No run since the change has stayed below 125,000 records a second, so none shows a whole overload with those ids on. The peak is still below that of 52141bb.

## With ids throughout

Once the ids of records were always on, acks [fell to 54 to 76% of the peak](bugs/N-acks-fall-under-overload.md). That file has the cause, the fixes and every run. What was tried and not kept:

| option | verdict |
|---|---|
| decoding and encoding at niceness 10, and queries at 17 | The leader wrote six times a second throughout. But queries got almost nothing, so the peak rose and the share fell, to 68%. Starved queries also outlived their files, and logged those as lost |
| no merges of ids while a node is swamped | Not built. It gains about 4% until level 0 is full, and the merges that follow rewrite more. It would help only an overload as short as the test's |
| answer a refusal before its body has been dropped | Not built. Clients may then close the connection, and would open a new one for each try |
