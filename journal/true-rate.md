# A benchmark at the true rate

**The problem.** The benchmarks asked while 25,000 records a second arrived. Kestrel sends 1.9M. Every query that ends now must read the rows that have no summary yet,
so the benchmark understated that work 76 times, and it is the part that an incident cares about. Writing 1.9M wide records a second takes about 40 cores, and the query
nodes need 24 more. The machine has 32.

The month behind it had faults of its own ([synthesised-past.md](synthesised-past.md)). Its summaries counted rows that were in no file, so rows were never asked of it, and
40 of 1,882 queries failed by opening a file that did not exist. That alone makes a p99 endless. The hour before the live records was empty, so the start of
"the last 15 minutes" cost nothing. And the compactor took some made-up entries, after which no first merge ran for five minutes.

[docs/benchmarks.md](../docs/benchmarks.md) says how to run it, and `crates/past/src/lib.rs` where each part is. The runs here predate [five later mendings](where-the-time-goes.md#what-was-unlike-life-and-its-mending).

## Live records: record, then play

| option | |
|---|---|
| Write and query on several machines | The truth, and it needs no code. But nobody can run it after each change |
| Call the writers' functions on a schedule of our own | The schedule is then a second merge policy. It would not follow the real one, or the ingester, and could not write for another release |
| Run the real policy and merges in one process, on a simulated clock | Needs the compactor's insides made public, and has no ingester. It too knows one release only |
| Record quarters of the services at full speed, and play the four on top of each other | Real processes and real time. But every look-up would meet four times the indexes and summaries, and a flush would hold a quarter of the services |
| **Run the real cluster in slow motion, keep its objects and commits, and play those** | Chosen. Only the last was built |

A preloaded library (`clock.c`) makes every clock and timeout of the recording 2.5 times slower: the nodes', the senders' and the bucket's. The cluster is the one that the true rate
needs, writers of eight cores. It is whichever binary is named, so a change to flushes, merges or summaries is in the next recording, and an older release makes and reads its own store.

**Slow clocks alone would be too kind.** A merge that computes for 5 s would take 2 s by the cluster's clock. So the library also holds each of the writers' threads to 1/2.5 of a core, from a
profiling timer's signal. Time spent waiting for a core counts towards that. The leader is not held back: it works for each record's id, and at this rate would set the pace instead of the senders.

The recorder follows the catalog by confirmed snapshots, and keeps each new object. The player gives the objects new names, commits flushed files one by one as ingesters do, and makes the
swaps. So the change feed, arrivals and snapshots are real. A request's records are certain once the first snapshot that was asked for after its ack has been played, which is all that the oracle needs.

Records hold their times, so the benchmark always happens at 12:20 on one day. That also spares it midnight.

## Is it like real ingest?

A fifth of the services, by commit 9246220c on 18 quiet cores, once each. Figures are means over the 65 s after the lead-in.

| | records/s | flushes/s, of MB | merged after | summarized after | files | derived objects | bytes a record | ack p50, p99 ms |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| at full speed | 314,104 | 10.8, 2.54 | 3.5 s | 19.9 s | 221 | 64 | 66.5 | 623, 1,021 |
| 2.5 times slower | 313,891 | 10.8, 2.54 | 3.7 s | 20.0 s | 219 | 73 | 66.2 | 573, 991 |

The largest difference is 14%, in derived objects. Playing changes little more. At full size:

| | records/s | flushes/s, of MB | merged after | summarized after | files | derived objects | bytes a record | ack p50, p99 ms |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 9246220c, 2.5 times slower | 1,744,050 | 37.3, 4.13 | 8.3 s | 32.5 s | 2,249 | 430 | 63.4 | 1,018, 11,058 |
| that, as played | 1,738,171 | 37.2, 4.13 | 8.4 s | 32.8 s | 2,252 | 429 | 63.5 | |
| b3745c09, 3 times slower | 1,686,314 | 37.9, 4.03 | 6.0 s | 28.8 s | 1,977 | 432 | 64.2 | 890, 14,838 |
| that, as played | 1,683,875 | 37.8, 4.03 | 6.1 s | 29.0 s | 1,982 | 431 | 64.3 | |

**Neither recording held 1.9M a second.** Senders were refused and fell behind, so 8 to 11% fewer records arrive than should, and the newest seconds are thinner than in life. Nothing warns of that but the rate in the report.
I blamed the host, which took a tenth of the CPU in the first. But the second had a third of the machine idle. The likely cause is the leader's uploads of ids, which the bucket's 90 MB/s a request bounds however fast
the leader computes. That was not checked. If it is so, the rate will rise when ids leave the leader; until then the recording could lift that limit for the leader alone.

## The first results

One run each, on 32 cores with six query nodes of four, and 1.42M entries in the catalog. **The main number is endless for 9246220c and for b3745c09, with either bounds.** None of 2,767 checked answers was wrong.
The two have the same design for queries, so their differences show how little one overloaded run says, and that their recordings differ.

| p50 ms; failed | 9246220c, round | exact | b3745c09, round | exact | 9246220c, round, four people and no dashboards: p50, p99 |
|---|--:|--:|--:|--:|--:|
| one term | 15,208; 11 of 127 | 23,026; 15 of 96 | 2,093; 5 of 173 | 47,716; 24 of 83 | 286, 3,048 |
| one service | 1,473; 0 of 40 | 845; 0 of 55 | 380; 0 of 78 | 4,998; 3 of 48 | 262, 749 |
| rows | 19,465; 8 of 71 | 8,220; 5 of 75 | 16,050; 20 of 106 | 19,108; 16 of 79 | 908, 3,032 |
| a trace or an id | 8,984; 5 of 37 | 1,980; 3 of 54 | 694; 6 of 57 | 928; 4 of 48 | 399, 2,868 |
| last minute, exact | 19,127; 7 of 43 | 5,995; 5 of 52 | 4,683; 3 of 55 | 24,166; 5 of 46 | 378, 2,095 |
| a panel | 15,121; 337 of 4,000 | 10,498; 379 of 3,600 | 9,033; 202 of 4,000 | 13,279; 812 of 3,600 | |
| query cores busy; GETs/s; MB/s | 21.1; 6,585; 1,018 | 23.7; 13,770; 1,716 | 23.0; 8,977; 1,555 | 23.9; 12,450; 1,394 | 6.1; 3,190; 805 |

**Where the time goes.** These runs logged every query (`--flag slow-query=1ms`), and `perf` sampled 12 s of each. In the crowd about 90% of a query's time is the queue for a core. Four people, at about
four queries a second, already keep six cores busy, so a query costs about 1.5 CPU-seconds. The crowd would ask 100 a second. With those four people:

| kind | p50 ms | slowest ms | GETs | MB |
|---|--:|--:|--:|--:|
| `overview` | 236 | 397 | 281 | 117 |
| `term-histogram` | 306 | 2,922 | 592 | 163 |
| `term-by-service` | 298 | 3,048 | 818 | 157 |
| `term-newest` | 942 | 3,032 | 1,366 | 328 |
| `trace-search` | 1,134 | 1,203 | 1,895 | 126 |
| `services-p95` | 1,326 | 1,485 | 281 | 162 |
| `id-search` | 1,356 | 2,868 | 822 | 592 |
| `absent-word` (one query) | 1,521 | 1,521 | 845 | 809 |
| `trace-old` | 381 | 388 | 174 | 7 |

- Even a rounded count of everything reads 117 MB, and a count in one service opens about 200 files. Presumably those are the newest and the late rows, which have no summary yet.
- The profile is flat but for three things. As shares of the whole machine, with round bounds: zstd's decompression of sequences 8 to 9%; testing catalog entries' times (`TimeRanges::overlaps`, `Located::may_be_in`) 3 to 6%; and allocating 4 to 5%.
  A count with no service has 34,000 files in its range, on average, and opens under 200.
- By thread, queries took 54 to 55% of the machine, and transfers from the bucket 12 to 16%.
- Dependent rounds of GETs were not counted: no answer reports them.

**The storm**, on 9246220c, for five minutes in front of a month of a fiftieth of the density, is in [docs/benchmarks.md](../docs/benchmarks.md#the-storm). Three cores of query nodes are overloaded by this crowd before
the storm begins, so its first row says little yet. Real compactors reached a backlog of 0 beside the month's 847,000 files in 24 s.

## After the first work on queries

One run each, at full size and on quiet machines, but shortened to fit their disks: 45 s of lead-in, 20 s of empty nodes and 50 s measured. A first attempt at the usual length filled the disk.
The first three rows are of b0256928. The others are of ebd9d78d with the seven commits from a7037da4 to bffd87c1.

| | window | records/s | one term: p50, p99 ms | rows: p50, p99 | panels failed | query cores busy | main number |
|---|---|--:|--:|--:|--:|--:|--:|
| 200 people, 200 dashboards | on | 1.61M | 27,566, endless | 28,068, endless | 205 of 4,000 | 19.8 | endless |
| the same, exact bounds | on | 1.61M | endless | 57,806, endless | 1,552 of 3,600 | 17.6 | endless |
| 6 people who think for 0.5 s | on | 1.61M | 135, 1,385 | 450, 2,492 | | 10.1 | 2,492 |
| 200 and 200 | on | 1.82M | endless | endless | 3,362 of 3,618 | **11.2** | endless |
| 50 and 50 | on | 1.82M | 131, 1,996 | 474, 10,890 | 0 of 1,000 | 13.1 | 10,890 |
| 200 and 200 | **off** | 1.82M | 831, 19,404 | 1,801, 49,285 | 0 of 4,000 | 23.9 | **49,285** |

None of 1,780 checked answers was wrong.

**The window collapses under the crowd, so it is off by default.** In the fourth row the mean query took 44 s. It used 39 ms of CPU, queued 8 s for a core and waited 0.6 s for the bucket. The other 35 s are in no counter, and are presumably the wait
for homes. Half of the cores were idle, no node passed 4.3 GB, and the mean query got 0.02 files from the window, against 144 in the fifth row. So builds hardly ever finished. One guess: each query waits for every home, so one node that falls behind
stops all, and its builds then rank below the waiting queries. That was not checked. 6a787de0 bounds the wait for merged files, and has not been timed.

**Without the window the cores are full,** and the worst kinds are those with a word and no service: `term-newest` (p99 55 s), `term-histogram` (27 s) and `absent-word` (p50 11 s).

**The recording's rate.** I lifted the limit on the leader's uploads, as planned above, and the rate stayed at 1.61M. So that guess was wrong. The writers were refusing requests for want of processor. With 11 of them in place of 8 it is 1.82M.

**What went wrong in the method.** The window was timed only on a machine whose load was 70 to 190, where its collapse looked like noise. It was on by default for 90 minutes before a quiet run compared it with its absence.

## With the window on

The same shortened run, once each, on quiet machines. The last row is 49f6ad79 merged with the first drafts of the commits from 3cd6cb98 to 98ab0812 and from 8c2af41e to 4dd9bbe8. It lacks what came after them, such as the window's smaller postings and the undoing of two of those changes.

| | records/s | summarized after | one term: p50, p99 ms | rows: p50, p99 | query cores busy | MB/s read | main number |
|---|--:|--:|--:|--:|--:|--:|--:|
| aa82aa98: the window's second version, and scans isolated | 1.89M | 26 s | 1,440, 17,659 | 4,463, 48,313 | 23.8 | 1,509 | 48,313; 57,016 under `perf` |
| the same, exact bounds | 1.90M | 26 s | endless | endless | 19.7 | 1,019 | endless |
| the same, 12 people who think for 1 s | | | | | 12.0 | 921 | 2,428 |
| with quicker summaries, the window's fixes, cheaper counts and look-ups, and [shared searches](shared-searches.md) | 1.78M | 14 s | 230, 5,002 | 770, 8,516 | 22.8 | 1,667 | **8,516** |

No checked answer was wrong. **The window alone gained nothing at full size,** though it had halved the number at a fifth of it. The last row's changes came together, so their shares are unknown.

The cores are still full, and the slowest queries still wait for one. At aa82aa98, everyday queries had 68% of the processor, their transfers 23%, and scans 4%. No function had over 9%.
What is left, by the last row's logs: a histogram of all services takes a mean of 291 CPU-ms, a page of rows 170, the slowest spans 490, and a count in one service 40 to 70. Twelve people alone keep half of the cores busy, so much of the cost does not follow the queries.
The shortened run gives each node's tier only 2.3 GB, or about 25 s of new objects, which is far less than the 3% of the store that the target allows.

## At the full rate

Commit 1c871104, with the same shortened run, once each, and `perf` sampling 30 s of each. The recording held 1.90M records a second, with an ack p99 of 1.1 s. None of 2,242 checked answers was wrong.

| | one term: p50, p99 ms | rows: p50, p99 | failed | query cores busy | MB/s read | main number |
|---|--:|--:|--:|--:|--:|--:|
| round bounds | 215, 2,556 | 825, 6,437 | 1 | 23.0 | 1,555 | **6,437** |
| the same, with 12 GiB of cache in place of 5 | 372, 3,684 | 1,212, 9,275 | 2 | 23.6 | 1,601 | 14,069 |
| exact bounds | 49,515, endless | 31,057, endless | 559 | 23.2 | 1,313 | endless |

**I had guessed that the tier was too small.** A larger one raised the hit rate from 56 to 66%, and the run was slower. The tier was in memory, which it may have made scarce, so this does not separate its effect from the noise between runs.

- The queries' own accounts hold about 700 of the 1,150 CPU-seconds. Transfers take 5.7 cores, the catalog's threads 1.1, and cutting the window's lines into words 1.2.
- The slowest 2% of most kinds spend a third to nine tenths of their time waiting for a core.
- The three failures with round bounds were last-minute histograms of text, on empty nodes. Presumably each is charged for building the window, is then taken for a scan, and starves.
- Exact bounds make a count of all services cost about 1,000 CPU-ms in place of 160, and a count of one 230 in place of 60. [Attempts to cut that](query-costs.md) failed.

**Against 9246220c.** The storm and the acks ran in turn, three times each, with 1c871104 as 0.2; [a later entry](where-the-time-goes.md#the-storm) has the ranges. The first pair was the worst for writes, and the host took much of its CPU.
Quiet senders are no longer refused, and before the backlog 10 of 720 queries failed against 86 of 699. But during and after the storm more queries fail than before, in every pair, though fewer records are let in. The cause is not known.

The comparisons on `dense`, with 9246220c and with ClickHouse, gave nothing: every run ended at once, and my script kept the end of the backtrace and not the message. I had not rehearsed it.
Two loads of 8M dense records did finish, at 52.2 and 52.3 bytes and 12.9 and 13.1 µs a record. A day's backlog of 60M took 114 s against 78 s, once each and under different loads beside them. Commit 1f0fa11 was not timed.

## Three pairs, and the allocator

*Before* is 3465b9e8. *After* is e51e3bb6, with [the work on edges](exact-edges.md), and also [the deferral, the cache of rows and the tier's reads in place](overload-tails.md) as of e625574c.
It lacks 996fb32f and e236cb04, so **the final deferral and the window's cached aggregates were not timed at this size.** All runs replayed one recording, on a quiet machine, in this order. No checked answer was wrong.

| round bounds, ms | one term: p99 | rows: p50, p99 | last minute: p99 | a panel: p50, p99 | peak MB | main number |
|---|--:|--:|--:|--:|--:|--:|
| before | 1,455 | 530, 4,411 | 2,557 | 512, 2,803 | 7,036 | 4,411 |
| after | 2,054 | 561, 6,406 | 3,049 | 953, 5,393 | 6,925 | **6,406** |
| before | 1,773 | 583, 4,746 | 7,151 | 585, 4,393 | 7,636 | 4,746 |
| after | 2,346 | 976, 6,952 | 33,090 | 1,006, 8,715 | 6,825 | **17,504** |
| before | 2,171 | 575, 5,960 | 15,655 | 342, 5,297 | 7,214 | 6,065 |
| after | 2,119 | 543, 5,208 | 4,487 | 638, 5,531 | 7,231 | **5,208** |
| after, with the same budgets, but the allocator and the governor told of 16 GiB | 1,307 | 414, 2,904 | 2,287 | 405, 4,175 | 7,950 | 2,904 |
| after, with the budgets and caches cut to 65% | 1,358 | 471, 3,133 | 20,672 | 438, 4,376 | 6,454 | 3,133 |

**What gained at a fifth of the size gained nothing here.** The main number was worse in two pairs of three, and panels were slower in all. The changes were not timed apart.
The deferral is the first suspect, since it delays panels by design. It is still in the product, and should go unless its final form wins at this size.
With exact bounds, 210 queries failed in one run, where 559 had on 1c871104. A count of all services still takes about 900 CPU-ms.

**The last two rows point at memory.** In a profile, the kernel had 28% of the query nodes' CPU, and page faults and TLB shootdowns about 6%. The nodes peak at about 7 GB of their 8 GiB.
Above three quarters of `--memory` the allocator returns every freed page at once, and above 82% the governor stops large queries and runs them again. So a node whose caches are merely full
seems to live in the mode that was meant for emergencies. The two runs with room were the best of the eight. Each is a single run, reruns were not counted, and neither change was kept:
the first gives up the limit, and the second also shrinks the window, which the last minute needs. The next trial should keep the window and shrink the other caches.

## The month: every counted row exists

| option | |
|---|---|
| One day's derived objects under 30 days' names, as before | A summary then counts rows that no file has. Any query that needs one of them fails or, with a stand-in file, is wrong |
| The same, with that day's rows encoded again for each day | 55 GB and an hour of CPU (computed), and bodies hold their own times |
| **Few real rows everywhere, and ballast for the catalog's size** | Chosen. The oracle got simpler: it sees each record once |

| rows that exist | of the true rate | records |
|---|--:|--:|
| the last 25 hours | 1/3,600 | 48M |
| the days before | 1/72,000 | 65M |
| a minute at each of 15 minutes, an hour and a day ago, and ten seconds at six hours and a week; at first ten seconds at each | all | 380M |
| the median service's last 25 hours | all | 13M |

**A range's bounds are moved into those dense stretches.** An exact bound costs the rows of its period, and anywhere else that would be nearly none.

*Ballast* is one real data file for each signal, whose rows have expired, listed as often as the true month has files, with their times and services. A query that cannot rule an entry out pays to open it,
and finds nothing. Each is padded to a full file, and each index and summary is listed as 4,096 full parts. The merge policy then has no reason to touch them, and a test holds it to that.

## What it makes too cheap, and too dear

| too cheap | |
|---|---|
| a filter or a scan over a service's hours or day | **By far**, but for the median service. Its segments hold few templates, and ballast has no rows to read. Use `dense` |
| indexes, summaries and rollups of the month | Their number is true, but not their size. An older day's part has about a tenth of a true one's postings (computed), and a rare term has few counts |
| an old edge | Ranges of six hours or a week share ten seconds of rows, which a cache can hold. In life they move on. The others' row groups span a minute, where a quiet service's would span many. A week back, summaries count by the minute, so a true edge is up to six times longer |
| ballast's footers | They are of one service |
| the leader | It is sent no ids, and shares no cores with writers. Acks are not measured here |
| the network | It is loopback. Each GET has S3's latency and 90 MB/s, but no node's link fills |
| the length | A minute and a half of live records. The hourly merges, and caches that fill slowly, are not seen |

| too dear | |
|---|---|
| the newest rows of a rare term | What the live minutes lack is scattered over the thin day, where in life it would be in the minutes before |
| a small `--scale` | Indexes and summaries have 4,096 parts whatever the share |

## What later changes must keep true

- The month is written by `month/writers.rs`, with this build's code. A new kind of derived object must be added there, or the month will lack it. One that an older release cannot read must be left out for that release.
- The player commits what the catalog lists, and no ids. Anything that a writer sends straight to query nodes is not recorded.
- A reader that trusts an entry's rows without opening its file would count ballast. The oracle would call that wrong.

## Wrong guesses

- I meant to keep the month's design and give its made-up files a stand-in. That turns each failure into a wrong answer, since the summaries still count the missing rows.
- The oracle took a histogram's step for whole seconds. The last minute has steps of 500 ms, and the first run called those answers wrong.
- The first recording at a tenth of the services ran beside compilers, and merged after 69 s: merges have the lowest priority on the machine. Such a recording now gets a warning.
