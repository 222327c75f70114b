# Where the time goes, after homes

**The problem.** [Release 0.3's main number](where-the-time-goes.md) was 8.2 s, against a target of 500 ms. [Homes](homes.md), [lists](pages-from-lists.md), [the follower](window-follower.md), [timelines](timelines.md), [standing results](standing-results.md), [the scan lane](scan-lane.md) and [cheaper searches for traces](trace-search.md) were each tried only on small stores. This is their first measure at full size.

**The result.** The main number is **2.9 s, the median of 2.8, 2.9 and 3.5. The target is missed sixfold.** The hardware's limit for the same work is now 0.5 s, and was 0.9.

- **The tail is shorter.** The best of release 0.3's runs took 5.7 s, and the commit just before this work 5.1 s.
- **The typical query is no faster than in 0.3, and slower than in that commit's one run.** Of everyday queries, 36 to 45% take over 500 ms, against its 26%.
- **Exact bounds still collapse.** More requests failed than in 0.3's run: 881 against 584.
- The cores are as full as before. Everyday queries take less CPU, and scans use what was freed.

## What these runs cannot show

- **They were not alternated with release 0.3,** whose runs were made on another day, on another machine of the same kind. Its equal runs gave 5.7 to 10.0 s.
- **The layout differs.** The recording grew from 58 to 70 GiB and fills the disk. So the month's dense stretches (19 GiB) moved from the disk to memory, which spares the S3 stand-in some reads. Each node's cache is 2 GiB in place of 5, and the local tier is gone.
- **`rounds` now includes the rounds of tasks on peers.** Older figures, and the limits computed from them, are too low by an unknown amount.
- **No step was timed alone,** so none can be credited with a share of the gain or of the loss.
- Every run was profiled, and built with frame pointers. Release 0.3's were not, except for one that was profiled.

## The runs

The machine is virtual, with 32 cores (AMD EPYC) and 128 GiB. The host withheld at most 0.04 cores. All figures are measured unless they are marked.
Build A merged the work in progress, and is nearly commit 25d1b63c. **Build B is commit 02ff3b1f,** which adds the tuning of timelines, top-ups of late exact ranges, and 58 flushes a second in place of 53.
Each had a machine and a recording of its own, and its runs are numbered in order. None of 5,816 checked answers was wrong, and no node crashed. An idle cluster was not measured.

    RUSTFLAGS='-C force-frame-pointers=yes' CFLAGS=-fno-omit-frame-pointer make build
    bench/main.sh target/release --bounds round                 # or --bounds exact
    perf record -e cpu-clock -F 49 -g -C 0-23 sleep 30          # from 30 s after "asking"

| | bounds | cores busy, of 24 | everyday queries | over 500 ms | rows: p50 ms | requests that failed | scans with no answer | main number, ms |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| release 0.3, three runs | round | 22.7 to 23.4 | 1,455 to 1,618 | 19 to 48% | 534 to 962 | 0 | 4 to 6 | 5,655 to 9,965 |
| 0bf0ead0, just before this work | round | 22.3 | | 26% | | 0 | 7 | 5,076 |
| A1 | round | 23.2 | 1,560 | 40% | 783 | 0 | 6 | 3,150 |
| A2 | round | 23.0 | 1,580 | 34% | 632 | 0 | 4 | 2,715 |
| **B1** | round | 23.1 | 1,574 | 37% | 715 | 0 | 5 | **2,879** |
| **B3** | round | 23.2 | 1,546 | 45% | 805 | 0 | 5 | **3,461** |
| **B4** | round | 23.2 | 1,565 | 36% | 686 | 0 | 4 | **2,821** |
| release 0.3 | exact | 23.1 | 260 | 100% | 27,136 | 584 | | endless |
| A3 | exact | 23.1 | 450 | 99% | 7,250 | 276 | 8 | 38,068 |
| **B2** | exact | 21.4 | 395 | 99% | 12,378 | 881 | 10 | **endless** |

A3's failed requests were all due in the first 20 s, which the main number leaves out. That is why it is finite, and it is still a collapse. So were all but six of B2's.
The tables below are of B1, the median run.

## How long, beside the limit

*The limit* is what the hardware needs for the work that each query did: 30 ms for each round of GETs, and its CPU time spread over 24 cores. CPU, rounds, GETs and MB are means.

| ms | queries | p50 | limit | p99 | limit | CPU | rounds | GETs | MB | 0.3's median run: p50; p99; CPU; GETs |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| one term | 662 | 230 | 62 | 1,510 | 183 | 35 | 2.2 | 30 | 1.7 | 270; 2,107; 66; 16 |
| one service | 328 | 296 | 91 | 1,409 | 208 | 60 | 3.0 | 40 | 3.1 | 363; 2,399; 143; 21 |
| **rows** | 365 | 715 | 124 | **2,879** | **495** | 184 | 5.0 | 269 | 29 | 845; 8,194; 341; 347 |
| `filter-newest` | 119 | 643 | 123 | 1,844 | 309 | 114 | 4.2 | 112 | 17 | 728; 6,651; 308; 171 |
| `filter-slowest` | 38 | 591 | 122 | 1,670 | 384 | 145 | 4.1 | 185 | 33 | 604; 1,407; 100; 176 |
| `term-newest` | 93 | 703 | 126 | 2,742 | 553 | 219 | 4.3 | 151 | 29 | 862; 8,194; 384; 224 |
| `term-slowest` | 40 | 748 | 155 | 3,553 | 448 | 266 | 5.1 | 210 | 24 | 1,136; 13,659; 620; 653 |
| `trace-search` | 44 | 1,049 | 340 | 3,799 | 556 | 197 | 11.5 | 1,239 | 81 | 1,456; 5,945; 269; 1,162 |
| `services-p95` | 31 | 626 | 72 | 3,312 | 154 | 272 | 1.7 | 23 | 3.0 | 647; 3,168; 323; 7 |
| a trace or an id | 219 | 487 | 121 | 2,043 | 268 | 39 | 4.0 | 102 | 7.3 | 575; 1,606; 60; 73 |
| last minute, exact | 179 | 718 | 124 | 8,501 | 1,781 | 558 | 6.4 | 420 | 91 | 786; 4,658; 591; 134 |
| a panel | 4,000 | 798 | 30 | 2,149 | 152 | 11 | 0.4 | 5 | 0.5 | 2,844; 6,975; 44; 3 |
| text in the median day | 27 | 2,898 | 473 | 4,987 | 1,036 | 2,486 | 11.5 | 341 | 91 | 4,191; 9,988; 2,833; 353 |
| scans, first answer | 76 | 646 | | endless | | 4,587 | 54 | 3,098 | 457 | 602; endless; 2,821; 1,565 |

The typical everyday query takes three to six times its class's limit, and the slowest 1% six to eight times. Most kinds have under 100 queries, so their p99 is their slowest.
**Some work grew.** Counts make twice the GETs, and the caches serve 22% of ranges where 0bf0ead0's served 57%. The last minute reads 91 MB a query in place of 16.

## What the queries waited for

Each moment counts under one wait. A dash is under 2%. *Other* is a wait that the log has no name for.

| % of their time | mean ms | longest | running | queue for a core | GETs | peers | admission | their tasks on peers: running, queue, GETs, other |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| everyday, the fastest 90% | 394 | 1,024 | 10 | 38 | 26 | 20 | – | 11, 32, 42, 11 |
| the next 9% | 1,403 | 2,318 | 8 | 42 | 16 | 31 | – | 10, 36, 40, 9 |
| the slowest 1% | 2,875 | 3,799 | 8 | 54 | 9 | 20 | – | 9, 41, 38, 3 |
| last minute, the slowest 10% | 4,601 | 11,884 | 23 | 57 | 3 | 13 | – | 31, 48, 10, 6 |
| panels, the fastest 90% | 721 | 1,289 | – | 56 | – | 35 | – | 2, 56, 4, 20 |
| *B2, exact:* everyday, the fastest 90% | 12,125 | 30,923 | – | 26 | – | 44 | 19 | –, 20, 3, 75 |

The long tail, from the 90th percentile to the last everyday query, is 2.8 s. It was 12.4 s in release 0.3.

## Why the last ones were last

| the slowest | ms | due at, s | node | CPU ms | rounds | GETs | MB | what it waited for |
|---|--:|--:|--:|--:|--:|--:|--:|---|
| `trace-search` | 3,799 | 61 | 3 | 361 | 16 | 1,701 | 195 | queue 56%, peers 29% |
| `term-slowest` | 3,553 | 61 | 4 | 554 | 8 | 75 | 20 | peers 48%, queue 34% |
| `term-by-level` | 3,447 | 31 | 3 | 99 | 4 | 231 | 7 | other 69%, queue 27% |
| `services-p95` | 3,312 | 30 | 3 | 305 | 2 | 32 | 3 | queue 90% |
| `term-by-service` | 3,260 | 38 | 4 | 641 | 3 | 96 | 19 | queue 62%, GETs 16% |

- **They waited for others.** Of the ten slowest in each of B's three round runs, 19 were due at 30 to 33 s or 60 to 63 s, as the dashboards refreshed. That is a sixth of the time.
- **Their own work is now the lesser cause.** Those 30 took 0.1 to 1.4 CPU-seconds, where release 0.3's slowest pages took 0.9 to 4.3. Eight were searches for traces, eight the slowest spans, and seven plain counts.
- **Not a slower machine, nor a fault.** Every node had 3.8 to 3.9 of its 4 cores busy. The worst p99 was on node 3, then 3, then 2, and each run's ten slowest were on four or more nodes.

## What the cores did

| cores, of 24, in the 30 s profiled | before: 0bf0ead0 | A1 | A2 | **B1** | B3 | B4 | B2, exact |
|---|--:|--:|--:|--:|--:|--:|--:|
| filtering rows | 3.4 | 5.2 | 5.3 | **5.3** | 4.8 | 5.2 | 3.7 |
| parsing footers | 2.3 | 3.1 | 3.1 | **3.0** | 2.9 | 2.7 | 0.6 |
| moving bytes: the store, HTTP, the runtime, the caches | 5.6 | 5.8 | 5.6 | **6.0** | 6.0 | 5.9 | 4.9 |
| the local tier | 1.0 | 0 | 0 | **0** | 0 | 0 | 0 |
| building the window | 4.1 | 2.8 | 2.7 | **2.7** | 2.9 | 2.9 | 3.2 |
| searching it | 0.8 | 0.8 | 0.7 | **0.8** | 0.8 | 0.8 | 2.1 |
| summaries and timelines | 1.7 | 1.6 | 1.6 | **1.7** | 1.8 | 1.8 | 1.5 |
| rollups | 0.7 | 0.3 | 0.2 | **0.3** | 0.3 | 0.3 | 0.5 |
| reading whole rows | 0.6 | 0.6 | 0.5 | **0.5** | 0.6 | 0.5 | 0.4 |
| scheduling, peers' calls, planning, replying and the unclassified | 2.4 | 3.2 | 3.3 | **3.1** | 3.2 | 3.2 | 3.2 |
| idle | 1.5 | 0.8 | 1.0 | **0.8** | 0.8 | 0.5 | 4.0 |

Over B1's whole 50 s, the nodes spent 20.5 cores in their own code, 2.6 in the kernel, and none waiting for a disk. Moving bytes includes 0.7 cores for the listing that the benchmark's request for a status starts, as it did before.

## What stands in the way of 500 ms

The order is a judgement of what each costs the main number. [what-is-left-after-homes.md](what-is-left-after-homes.md) traces these to the code, and designs cures.

| | the obstacle | the measurement |
|--:|---|---|
| 1 | **The queue for a core, with scans' work in front** | It is 38 to 54% of everyday queries' time, and 32 to 41% of their peers'. Filtering and data files' footers take 4.1 cores of the front's threads. They took 1.1 in all when 0bf0ead0 ran without scans. The profile cannot say whose they are, and some are the last minute's |
| 2 | **The dashboards' refreshes** | 19 of the 30 slowest were due in them. A panel takes 11 CPU-ms, but its median wait is 0.7 to 0.8 s, where 0bf0ead0's was 0.45 |
| 3 | **The limit itself is the target** | Rows' limit at the p99 is 465 to 495 ms, with no queue and only median GETs. A search for traces makes 1,239 GETs, and none of B1's took under 500 ms |
| 4 | **Moving bytes and parsing footers** | They take 9 cores, for 12,800 GETs and 2.1 GB a second. Half of the data footers' time is the allocator's |
| 5 | **The last minute falls out of the window** | Its slowest count words in 12,000 to 18,000 pages of timelines and 270 to 435 files, for 4 to 7 CPU-seconds. The class is outside the main number, but takes 2 cores (computed) |

**With exact bounds the nodes mostly wait for each other.** In B2, queries of under 100 CPU-ms took 56 s while four cores were idle. Tasks on peers spent 65 to 88% of their time in the unnamed wait, which [is probably for the window's follower](what-is-left-after-homes.md#2-exact-bounds-collapse). Admission then fills behind them.
Topping up late exact ranges, which B has and A lacks, did not end the collapse. Whether B is worse than A, one run of each cannot say.

## Wrong guesses

- **That CPU saved on everyday queries and the window would leave cores free.** A scan runs for up to ten seconds and takes what there is: 4.6 CPU-seconds each, in place of 3.1.
- **That cheap panels would end the bursts.** They take a quarter of 0.3's CPU and their p99 fell from 7.0 to 2.1 s, but the slowest queries now gather in the bursts.
