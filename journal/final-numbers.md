# The figures of release 0.4, beside 0.3, the first version and ClickHouse

**The problem.** [The last account](time-after-the-scheduler.md) left three questions. Had the storm's writes got worse? Had work for the full size slowed small stores? And what is the main number of the code that is released?

**The result.**

- **The main number is 1.2 s, the median of 1.2, 1.5 and 1.0. The target is 500 ms.** The last changes gained nothing that shows in it: the commit before them gave 1.2, 1.1 and 1.1.
- **The storm's writes did not get worse** between the two commits that were suspected. They are about a sixth below release 0.3's, and all three builds use only 45 to 66% of their capacity.
- **Small stores did get slower when their caches are warm:** medians are up by about half. They got faster when cold, and so did the busiest service. A thin store of many services is three to six times slower at the median.
- **A record costs 12% more CPU and 5 to 12% more bytes** than in release 0.3.

Three virtual machines of 32 cores (AMD EPYC) and 128 GiB ran the main benchmark, the storms and the rest. Builds that are compared took turns on one machine, or ran side by side on cores of their own. Release 0.3 is commit 27bda85b.
Figures are measured unless they are marked as computed (c) or guessed (g). No checked answer was wrong. [docs/benchmarks.md](../docs/benchmarks.md) has the commands.

## The main benchmark

Commit 554e82a7 took turns with 2fa7db6f, on the former's recording. It precedes the fixes of how requests in flight are counted and of `recover`, neither of which a query runs.
**Release 0.3 did not take turns with them.** It cannot read these files, and two recordings do not fit on the machine. Its own runs, on other days, gave [5.7 to 10.0 s](time-after-homes.md#the-runs).
The host withheld at most 0.01 cores. Of 6,691 checked answers none was wrong, every run counted the whole store, and no node crashed.

| in order; p50; p99 in ms | cores busy | over 500 ms | one term | one service | a trace or an id | a panel | rows, whose p99 is the main number |
|---|--:|--:|--:|--:|--:|--:|--:|
| **554e82a7** | 22.3 | 12.5% | 132; 554 | 196; 643 | 320; 955 | 694; 2,992 | 404; **1,244** |
| 2fa7db6f | 21.8 | 12.4% | 131; 558 | 185; 575 | 294; 924 | 337; 2,342 | 419; 1,174 |
| **554e82a7** | 22.1 | 11.1% | 137; 649 | 186; 792 | 303; 813 | 289; 2,806 | 416; **1,468** |
| 2fa7db6f | 22.0 | 9.9% | 131; 555 | 182; 711 | 288; 851 | 237; 3,701 | 392; 1,094 |
| **554e82a7** | 21.3 | 8.4% | 132; 465 | 174; 565 | 277; 830 | 228; 1,408 | 372; **1,020** |
| 2fa7db6f | 21.8 | 10.2% | 133; 524 | 188; 724 | 292; 795 | 339; 1,976 | 386; 1,109 |
| 554e82a7, exact bounds | 23.0 | 40.2% | 349; 1,114 | 361; 1,097 | 426; 1,254 | 9,804; 19,590 | 638; 2,052 |

- **The two builds cannot be told apart.** The newer has the higher median, and both the best run and the worst. Their CPU, rounds and GETs are the same. A p99 of rows is the fourth slowest of 400, and in the worst run eight of the ten slowest queries fell due in one second, as the dashboards refreshed.
- **[The slowest spans](last-tuning.md#the-slowest-spans-share-the-places) have left the tail.** The slowest of each run took 879, 860 and 810 ms, and the mean one 171 to 195 CPU-ms. On [another machine](time-after-the-scheduler.md#how-long-beside-the-limit), 42aebbf0 took 1,719 to 1,888 ms and 257 CPU-ms. That kind's figures were not kept for 2fa7db6f, so this gain was not timed in turn.
- **The same two pages are the slowest in every run,** at 1.4 to 4.2 s. One is an attribute in one service, which reads 1,730 row groups in 19 to 26 rounds to select 140 rows. The other is one word in all services, which reads 3,175 row groups in one wave.
- **The hardware's limit for the work that rows do has a p99 of 406 to 491 ms** (c). So 500 ms needs less work for such pages, and not only shorter queues.

The recording cost 28.5 µs and 81.3 bytes a record. Its acks had a median of 507 ms and a p99 of 861.

## The storm

Single runs had given b11a52be 569,000 records a second, and 42aebbf0 316,000. But the first lasted 80 s and the second 120. Here all last 120 s, with the lab of 2fa7db6f and with frame pointers.
The host withheld at most 1 CPU-second of a run, and each run counted the whole store. The first run of each build was profiled. Time ran out before a third of release 0.3.

| in order | acked a second: with the backlog; in the storm | of capacity | live data | quiet ack p99, s | people: p50; p99, s | their failures | panels' failures | oldest panel, s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| **2fa7db6f** | 722k; 366k | 45% | 96% | 7.8 | 1.2; 8.4 | 0 of 990 | 778 of 1,416 | 90 |
| b11a52be | 924k; 333k | 54% | 99% | 4.0 | 2.5; endless | 28 of 678 | 105 of 1,500 | 90 |
| 0.3 | 922k; 431k | 65% | 98% | 5.2 | 1.1; endless | 67 of 698 | 427 of 1,490 | 90 |
| **2fa7db6f** | 882k; 298k | 49% | 99% | 4.6 | 0.9; 14.4 | 5 of 1,017 | 506 of 1,447 | 90 |
| b11a52be | 941k; 325k | 46% | 99% | 4.4 | 2.8; endless | 26 of 659 | 78 of 1,500 | 90 |
| 0.3 | 1,068k; 340k | 66% | 99% | 7.1 | 2.0; endless | 54 of 659 | 110 of 1,500 | 120 |
| **2fa7db6f** | 911k; 296k | 45% | 98% | 3.2 | 0.6; 9.1 | 0 of 1,071 | 200 of 1,477 | 70 |
| *554e82a7, on another machine, without frame pointers* | 974k; 258k | 38% | 98% | 3.8 | 0.5; 10.4 | 0 of 1,103 | 37 of 1,497 | 98 |

That last run has the lowest rate of all, and one run cannot say why. It also failed 225 of 731 panels while the backlog loaded. On the same build, `stratum-lab check --scenario overload --runs 3` passed with each seed.

No quiet sender was refused in any run. The share of capacity is a poor figure: the capacity comes from six seconds of CPU time, and was 606,000 to 815,000 for one build.

**Why writes are slow, in all three builds.** The nodes' metrics were read every 12 s.

- In the storm the writers refuse 480 to 630 requests a second, nearly all by shedding, with a compaction debt of 5 to 12 s. The catalog is idle, at 6 to 11 writes a second.
- The rate swings between 20,000 and 580,000 records a second from one reading to the next. It is lowest about 30 s after the backlog ends, when first merges nearly stop and the backlog's summaries are built.
- In 18 s of that trough, 2fa7db6f's writers spent 2.9 cores on summarizing, 1.0 on timelines, 0.7 on merging summaries, 0.9 on merging data, and 1.5 on decoding and flushing. About 1.6 of their 11.3 were idle (c).
- So the storm's phase pays for the backlog's phase, which took about 900,000 records a second and left their summaries for later. A shorter run has a smaller backlog, which probably explains the 569,000 (g). That length was not run again.
- The worst acks of the quiet sender always came with the backlog. The threads for ingest then ran for 5 to 6 cores and were runnable for 8 to 15 more, and a flush took up to 2.5 s.

**Why queries are slow.** Filtering rows took 4.1 of the six surviving query cores, nine tenths of it on the threads for everyday queries. The slowest were counts and pages of one term over all services, which read 100 to 340 MB and mostly waited for a core.
Admission has moved the failures from people to panels.

## Beside ClickHouse and release 0.3

Commit 376c1911, release 0.3 and ClickHouse 26.9 took turns in that order, [as before](side-by-side.md#the-method). Time ran out before ClickHouse's third run.
The host withheld 26 CPU-seconds of the first run and 8 of the second, and at most 1 of each other run. Each cell has the runs in order, in ms.

| load | class | p50: 376c1911 | 0.3 | ClickHouse | p99: 376c1911 | 0.3 | ClickHouse |
|---|---|--:|--:|--:|--:|--:|--:|
| cold | one term | 109, 98, 103 | 125, 110, 107 | 6545, 7264 | 255, 263, 252 | 265, 244, 264 | inf, inf |
| | one service | 153, 123, 126 | 158, 137, 140 | 6461, 8037 | 320, 291, 335 | 332, 327, 307 | 20687, inf |
| | rows | 148, 147, 141 | 180, 173, 170 | 6814, 10167 | 430, 394, 359 | 598, 570, 714 | inf, inf |
| | a trace or an id | 117, 109, 109 | 125, 115, 119 | 5168, 5074 | 275, 235, 237 | 406, 380, 405 | 23954, 26261 |
| warm | one term | 74, 72, 69 | 44, 44, 44 | 7364, 7526 | 223, 172, 178 | 155, 137, 139 | 20609, 20952 |
| | one service | 92, 81, 83 | 49, 49, 47 | 7036, 7979 | 278, 196, 209 | 134, 133, 146 | 18140, 15081 |
| | rows | 111, 103, 99 | 59, 61, 56 | 8039, 8741 | 450, 386, 429 | 357, 367, 341 | 26653, 30506 |
| | a trace or an id | 99, 94, 95 | 56, 58, 56 | 6559, 7151 | 262, 220, 226 | 144, 150, 133 | 14501, 15672 |
| wide | one term | 113, 86, 88 | 57, 57, 57 | 2594, 3348 | 727, 397, 450 | 559, 392, 362 | 8375, 9078 |
| | one service | 91, 77, 86 | 45, 44, 45 | 1942, 2683 | 579, 317, 377 | 180, 117, 150 | 6135, 7382 |
| | rows | 107, 90, 86 | 69, 65, 65 | 2867, 4220 | 681, 369, 416 | 374, 331, 338 | 12161, 13769 |
| | a trace or an id | 84, 79, 79 | 51, 50, 50 | 1496, 2221 | 347, 268, 371 | 173, 171, 238 | 4413, 4790 |
| best case | one term | 64, 59, 64 | 43, 41, 38 | 31, 33 | 169, 153, 151 | 154, 139, 147 | 346, 531 |
| | one service | 96, 80, 65 | 46, 53, 46 | 43, 42 | 235, 204, 216 | 187, 148, 143 | 252, 204 |
| | rows | 79, 69, 78 | 54, 64, 58 | 66, 61 | 557, 292, 245 | 464, 406, 317 | 1264, 742 |
| | a trace or an id | 75, 69, 70 | 51, 56, 56 | 27, 30 | 196, 190, 193 | 166, 183, 139 | 575, 440 |

No query of Stratum failed. ClickHouse failed 15 of 758 and 18 of 697 when cold. A p99 of the best case is the slowest query or the next.

- **The warm medians rose by 20 to 50 ms, which is about one GET.** That is probably the price of [removing the local tier](homes.md#no-tier) (g). The tier fetched the whole of a small store unasked, whereas a cache holds only what 20 s of questions read. The trade was made for the full size, and this side of it had not been timed.
- **In ClickHouse's best case the aim for the p99 is met** in both pairs of runs, at 44% and 39% of its own. **The aim for the median is missed in every class.** It finds an old trace in 15 ms, where Stratum takes 100 and release 0.3 took 60.
- **A query asked alone takes a third more CPU than in release 0.3,** chiefly for rows: 62 to 84 ms when cold, against 44 to 56. The cause was not traced. The manual weights the classes by their shares (c).

## Other small stores

Each had 20M records. The four runs of `busiest` and `wide-days` ran side by side, on eight cores each, and changed places for their second. Time ran out before a third.

| p50; p99, ms | | one term | one service | rows | a trace or an id | cores, of 6 |
|---|---|--:|--:|--:|--:|--:|
| `busiest` | 376c1911 | 79; 758 | 151; 810 | 252; 1,065 | 159; 771 | 4.8 |
| | | 70; 319 | 97; 439 | 218; 830 | 121; 442 | 4.3 |
| | 0.3 | 109; 989 | 218; 1,203 | 322; 2,620 | 192; 1,259 | 5.1 |
| | | 79; 532 | 113; 824 | 228; 1,405 | 148; 916 | 4.5 |
| `wide-days` | 376c1911 | 991; 9,050 | 911; 2,302 | 1,018; 2,358 | 952; 2,578 | 5.2 |
| | | 863; 7,601 | 827; 2,384 | 923; 2,571 | 802; 2,576 | 5.1 |
| | 0.3 | 274; 10,371 | 221; 727 | 324; 1,959 | 301; 1,213 | 5.3 |
| | | 182; 10,370 | 139; 686 | 239; 1,586 | 211; 1,109 | 5.1 |

**`wide-days` is a regression, and its cause was not traced.** Both builds read the same 22 to 24 MB for the mean query, and use the same cores. At 29 rows a second the history is probably [too thin for summaries](last-tuning.md#late-rows-in-a-thin-past), so counts of one term scan it (g).
All four classes now have the same median, which looks like one queue. Perhaps those scans count as everyday work, as in the storm, where release 0.3 let small queries pass them (g). That is the first thing to look at.

`thin` is the only store that the first version, 1f0fa11, can serve. The three builds ran side by side on six cores each, three times, while LogQL was timed on the other cores. The first version was built with today's versions and features of its dependencies.

| `thin`, ten users, no cache | 1f0fa11 | 0.3 | 376c1911 |
|---|--:|--:|--:|
| the worst kind's p99, ms | 3397, 2514, 2996 | 396, 312, 385 | 358, 328, 367 |
| cores used | 2.1, 2.1, 2.3 | 0.42, 0.38, 0.42 | 0.39, 0.36, 0.39 |
| GETs and MB for the mean query | 203; 35 | 17; 0.7 | 15; 0.7 |
| the median ack, ms | 487, 500, 482 | 263, 256, 270 | 253, 249, 262 |

## What a record costs

Each store was loaded once, beside other loads and compilers, so the bytes are sound and the CPU time is rough. Bytes are those of live objects, without ids.

| bytes; µs | 1f0fa11 | 0.3 | 376c1911 | ClickHouse |
|---|--:|--:|--:|--:|
| `dense`, 50M over a day | | 55.1; 14.3 | 61.6; 17.4 | 116.7; 53.3 |
| `wide`, 8M over six hours | | 113.4; 34.4 | 119.5; 40.6 | 200.7; 165.7 |
| `busiest`, 20M | | 57.0; 13.2 | 63.2; 20.0 | |
| `wide-days`, 20M | | 68.8; 18.6 | 74.8; 26.5 | |
| `thin`, 20M | 33.6; 9.8 | 48.9; 18.1 | 55.0; 19.3 | |

On an idle machine, one pair of runs at 300,000 records a second gave 30.4 µs against 27.1. That agrees with [the two pairs at 600,000](writes-at-full-size.md), so masking's code, which was off, added nothing that shows.

## LogQL

This was the first run of `bench/loki.py --records 42M --rate 25k`. Each cell has the median and the slowest of 12 in ms, the node's mean CPU ms, and the mean GETs.

| 376c1911 | LogQL | the equal search |
|---|--:|--:|
| newest lines | 113; 169; 38; 16 | 92; 124; 35; 15 |
| with a word | 133; 492; 381; 29 | 152; 585; 321; 59 |
| count by level | 63; 133; 15; 5 | 49; 88; 9; 1 |
| count by host | 119; 257; 46; 13 | 90; 247; 42; 5 |
| count of a word | 75; 284; 213; 9 | 88; 375; 218; 5 |
| count by `logfmt` | 1,212; 2,382; 4,212; 76 | 469; 1,204; 2,023; 79 |
| `labels` | 287; 506; 502; 69 | |
| a label's values; `series`; `index/stats`: medians | 86; 81; 98 | |

The aim was to be within a fifth. Three forms miss it by 14 to 29 ms, which 12 samples cannot tell from chance. **Counting by `logfmt` really misses it,** with twice the CPU for the same GETs.

## Wrong guesses

- **That the scheduler or admission had halved the storm's writes.** That came from two single runs of different lengths. The 68% of live data and the acks of 11 s did not come again.
- **That people's queries no longer fail in the storm.** Five did, in one run of three.
- **That work for the full size would leave small stores no slower.** They should have been timed when the tier was removed.
- **That three builds would fit beside the runs.** A build takes nine minutes of all 32 cores, and the third runs that are missing above paid for that. Checkouts with the same dependencies can start from a copy of one `target/`.

## Figures that were not taken again

`--preset half`, `--preset idle` and `--kill 2` of the main benchmark were not run, nor an hour of writes, nor each input by itself. The last idle run gave [1.1 s](time-after-the-scheduler.md#the-runs), and `half` was endless on release 0.3.
The manual's figures for [protocols](side-by-side.md#the-same-questions-through-each-protocol), alerts and [purges](purges.md) are of earlier releases. For the first two, one query node of four cores held 5M records of 3,000 services, while 50,000 a second arrived.
It used 0.11 cores with 3,000 rules and 0.10 without. The purge shared its cores with other programs, while its load was still being merged.

`stratum-lab acks --warm-up 5s --duration 20s` was last compared on three cores, in three runs of each release:

| median ack, ms | 0.1 | 0.2 | target |
|---|--:|--:|--:|
| a lone client (`--lone`) | 196 to 222 | 122 to 126 | 170 |
| ten requests a second | 275 to 286 | 194 to 200 | 220 |
