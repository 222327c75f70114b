# Release 0.2 beside 0.1, ClickHouse and the first version

**The problem.** The aim was half of ClickHouse's p99, and a third of its CPU for a query. Release 0.2 had never been run beside it, nor beside release 0.1 (9246220c) on `dense`.
The [last comparison](benchmark-runs.md#beside-clickhouse) had no ingest and no warm caches, and [one attempt since](true-rate.md#at-the-full-rate) gave nothing.

**The result.** With 200 people, 0.2 meets both aims, because ClickHouse runs out of cores. In ClickHouse's best case it misses the aim for the p99, and loses most medians.

## The method

`bench/compare.sh` runs four loads at once, each on eight cores of its own, six of them for the system. [docs/benchmarks.md](../docs/benchmarks.md#beside-clickhouse) describes them.
0.1, 0.2 and ClickHouse 26.9 took turns in that order, three times, on an idle virtual machine of 32 cores (AMD EPYC). Buckets and caches were in memory.
0.2 is commit 8eb1639b, from before the last changes to exact bounds and to the order of queries. No checked answer was wrong.

| unfair to ClickHouse | unfair to Stratum |
|---|---|
| Its tables were [tuned by us](clickhouse.md), who have not run it in production | Its rollups were written for these very questions |
| It feeds nine materialized views on the cores that answer | It decodes no OTLP, recognises no retry, and returns no attributes with a page of rows |
| It lets in eight queries a core, of up to 32 threads each. Other limits were not tried in this overload | Its percentiles are held to looser bounds |
| Its queries pass through a Python server | In the warm loads it reads all its tables into its cache first. Stratum has 20 s of questions, and what its tier fetches |

## The runs

Each cell has the three runs in order, in ms. A class had 290 to 650 queries in a run of Stratum with 200 people, and 55 to 150 in the best case, where a p99 is the slowest query or the next.

| load | class | p50: 0.1 | 0.2 | ClickHouse | p99: 0.1 | 0.2 | ClickHouse |
|---|---|--:|--:|--:|--:|--:|--:|
| cold | one term | 167, 171, 167 | 116, 106, 108 | 7956, 7428, 7661 | 346, 364, 351 | 249, 237, 241 | inf, inf, inf |
| | one service | 175, 178, 176 | 138, 130, 131 | 8530, 8888, 8594 | 468, 416, 408 | 334, 325, 354 | inf, 22250, inf |
| | rows | 251, 245, 249 | 167, 170, 177 | 10268, 10059, 9244 | 682, 789, 776 | 523, 574, 569 | inf, inf, inf |
| | a trace or an id | 174, 177, 171 | 123, 121, 122 | 5428, 5326, 5459 | 569, 549, 578 | 352, 352, 341 | 24553, 25411, 25173 |
| warm | one term | 119, 119, 114 | 43, 45, 44 | 8235, 8974, 12378 | 253, 289, 257 | 137, 124, 143 | 23187, 24411, 26861 |
| | one service | 128, 126, 129 | 48, 46, 47 | 8295, 9462, 12772 | 366, 325, 305 | 139, 137, 145 | 17461, 19230, 22332 |
| | rows | 173, 172, 173 | 52, 52, 57 | 9539, 9841, 13645 | 592, 688, 533 | 303, 322, 324 | 30449, 34895, inf |
| | a trace or an id | 138, 139, 142 | 56, 59, 58 | 7619, 8949, 12152 | 441, 462, 485 | 142, 125, 139 | 17703, 17362, 22365 |
| wide | one term | 149, 153, 144 | 48, 50, 53 | 3992, 3860, 4602 | 1363, 3109, 1073 | 433, 246, 528 | 10873, 10132, 12538 |
| | one service | 113, 122, 119 | 41, 41, 45 | 2996, 2849, 3768 | 433, 405, 376 | 102, 93, 116 | 7340, 8028, 8340 |
| | rows | 120, 123, 114 | 56, 58, 63 | 4324, 4670, 6385 | 939, 1223, 757 | 293, 260, 383 | 17589, 13831, 16641 |
| | a trace or an id | 118, 111, 108 | 46, 47, 50 | 2511, 2468, 3211 | 325, 327, 299 | 139, 185, 195 | 8072, 6314, 7270 |
| best case | one term | 98, 101, 103 | 44, 44, 46 | **33, 33, 33** | 274, 261, 243 | 151, 172, 143 | 540, 366, 461 |
| | one service | 147, 120, 137 | 53, 61, 65 | **36, 41, 35** | 406, 406, 407 | 122, 142, 152 | 361, 416, 341 |
| | rows | 118, 110, 96 | 45, 66, 59 | 64, 77, 72 | 702, 607, 540 | 371, 357, 380 | 625, 456, 745 |
| | a trace or an id | 106, 107, 115 | 46, 49, 42 | **32, 31, 30** | 403, 432, 542 | 157, 185, 113 | 264, 519, 339 |

No query of Stratum failed. ClickHouse failed 20, 22 and 24 of about 730 when cold, and 0, 1 and 2 when warm. It kept up with ingest, at an ack p99 of 4.2 to 7.7 s against 0.56 to 0.65 s for 0.2.

| | | 0.1 | 0.2 | ClickHouse |
|---|---|--:|--:|--:|
| cores used, with ingest | cold | 2.10, 2.18, 1.99 | 2.22, 2.10, 2.20 | 5.64, 5.62, 5.63 |
| | warm | 2.06, 2.04, 1.89 | 1.93, 1.90, 2.01 | 5.67, 5.69, 5.70 |
| | wide | 3.88, 4.02, 3.60 | 2.79, 2.56, 3.05 | 5.63, 5.62, 5.66 |
| cores used, without | best case | 0.25, 0.27, 0.25 | 0.25, 0.30, 0.30 | 0.80, 0.86, 0.85 |
| CPU ms a query, cold | one term | 22, 25, 16 | 24, 36, 20 | 483, 327, 447 |
| | one service | 50, 61, 43 | 53, 57, 46 | 445, 407, 340 |
| | rows | 49, 59, 35 | 46, 71, 38 | 236, 531, 200 |
| | a trace or an id | 15, 20, 15 | 19, 19, 20 | 59, 86, 58 |
| the same, best case | one term | 14, 16, 15 | 14, 13, 15 | 202, 217, 216 |
| | one service | 24, 29, 31 | 30, 33, 22 | 38, 68, 56 |
| | rows | 41, 39, 55 | 36, 43, 36 | 104, 109, 96 |
| | a trace or an id | 16, 17, 16 | 13, 14, 13 | 28, 30, 30 |

A query's CPU is the mean of 20 that were asked after the crowd had left. The manual weights the classes by their shares.

- **ClickHouse's seconds are a queue.** Its cores are full in all three crowds, so those ratios say that it needs more cores, and not that a query is 100 times slower.
- **Where ClickHouse wins.** In its best case it had the lower median in every run for 10 of 19 kinds. It finds a trace in 12 to 16 ms, where 0.2 takes 31 to 64. It also had the lower p99 in every run for old and new traces, `overview`, both kinds of slowest spans and `absent-word`.
  Stratum's medians seldom go below 40 ms, presumably because each query has its snapshot confirmed against the bucket. ClickHouse's metadata is on its own disk.
- **Where it loses even then.** Every service's p95 takes it 177 to 189 ms against 38 to 59, and counts of a term have p99s about three times as long.
- **0.2 gains on 0.1 by waiting less, and not by computing less.** On `dense` both use the same CPU. The warm gain is probably flattered by the local tier, which fetches without being asked, while 0.1's cache holds only what 20 s of questions read.
- **The store is small.** It has a twentieth of `dense`'s records, because ClickHouse needed nine minutes to load and merge those.

## What a record costs

Each store of those runs was loaded once, beside other loads and compilers. Bytes are those of the live objects, without the ids of records.

| | 0.1 | 0.2 | ClickHouse |
|---|--:|--:|--:|
| `dense`, 50M over a day: bytes; µs | 54.3; 12.8 | 55.2; 14.1 | 116.9; 41.6 |
| `wide`, 8M over six hours | 110.8; 27.4 | 112.8; 32.4 | 200.7; 120.4 |

`bench/compare.sh write` then loaded 5M records three times for each release, in turn, at a load average of about 100. Merges starved there, so most loads ended with a backlog, and the bytes say little.

| | | bytes a record | µs a record | backlog, files |
|---|---|--:|--:|--:|
| `dense` | 9246220c | 50.6, 50.2, 51.3 | 10.2, 9.7, 13.7 | 36, 11, 16 |
| `dense` | 3465b9e8 | 54.1, 52.5, 52.6 | 11.5, 14.5, 12.4 | 38, 0, 6 |
| `wide` | 9246220c | 68.8, 70.1, 87 | 12.9, 12.3, 15.1 | 118, 47, 40 |
| `wide` | 3465b9e8 | 85.5, 116.2, 110.8 | 13.3, 21.7, 18.2 | 85, 59, 65 |

**The aim of no more CPU for a record than 0.1 looks missed,** by 10 to 18% in the loads that settled.

## The first version

Commit 1f0fa11 has no search routes, so it can run only `thin`. It took turns with 3465b9e8 on a machine whose load average was 90 to 130, on these cores too. **Trust the CPU and the bytes, and not the waits.**

    stratum-lab bench --binary PATH --preset ten-users --think 1s --records 10M --cores 4 --duration 40s --settle-max 90s --check-one-in 5 --keep FOLDER

| | 1f0fa11 | 3465b9e8 |
|---|--:|--:|
| the worst kind's p99, ms | 3858, 6029, 5202 | 461, 550, 1408 |
| cores used | 0.97, 0.91, 0.91 | 0.34, 0.35, 0.33 |
| MB that the bucket served | 6734, 6564, 6160 | 271, 285, 281 |
| PUTs | 585, 572, 569 | 1741, 1790, 1753 |
| bytes and µs a record, in one load | 34.4; 7.4 | 51.4; 14.5 |

No query failed, and no checked answer was wrong. Reads have fallen to a twenty-third. The price is half as many bytes again, twice the CPU for a write and three times the PUTs.

## The same questions through each protocol

`bench/protocols.py`, once, on 8eb1639b and the machine of the comparison, while other loads were ending. Each cell has the median and the slowest of 20 in ms, and the node's mean CPU ms.

| | search API | SQL | Flight SQL | command line | Jaeger's API |
|---|--:|--:|--:|--:|--:|
| a service's newest 300 rows | 56; 123; 26 | 74; 134; 32 | 179; 278; 50 | 110; 161; 28 | |
| its count by level | 65; 117; 19 | 68; 96; 22 | 179; 242; 45 | 107; 217; 24 | |
| its count of a word | 60; 91; 38 | 65; 123; 54 | 183; 308; 73 | 107; 143; 43 | |
| a trace | 75; 181; 37 | 96; 170; 41 | 203; 322; 68 | 127; 200; 44 | 71; 115; 39 |

**The worst gap is Flight's 110 ms over the same SQL, and it is not fixed.** The ADBC driver prepares a statement before it runs it. Describing and running each plan the query from the start (`flight/statement.rs`), and presumably each waits for a snapshot of its own.
The command line's 50 ms include starting its process, and were not looked into.

## What went wrong

- **ClickHouse doubled records in the rehearsal.** An insert outlasted the sender's 30 s, was sent again and was stored twice. The script now waits five minutes for its acks.
- **Stratum's queries starve beside other busy programs.** In a rehearsal at a load average of 50 or more, with a lightly optimised build, ingest kept its rate and 93 of 206 queries failed. ClickHouse let its ingest fall behind, and failed none.
  An optimised build later had medians of about 20 s there. The nodes lower the priority of their queries' threads to protect acks, which presumably ranks them below every other process too.
- **I lost the time of a purge among 200M records,** in just the way that the last comparison was lost. My time limit ended the script while it waited for summaries, and the last lines that I kept were its backtrace. [purges.md](purges.md) has what is known.
