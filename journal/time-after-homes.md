# Where the time goes, after homes

**The problem.** [Release 0.3's main number](where-the-time-goes.md) was 8.2 s, against a target of 500 ms. [Homes](homes.md), [lists](pages-from-lists.md), [the follower](window-follower.md), [timelines](timelines.md), [standing results](standing-results.md), [the scan lane](scan-lane.md) and [cheaper searches for traces](trace-search.md) were each tried only on small stores. This is their first measure at full size.

**The result.** The main number is **2.7 and 3.2 s in two runs, where the same work could be done in 0.6 s. The target is missed.** The tail is shorter, the typical query is no faster, and exact bounds still collapse.

## What these runs cannot show

- **They were not alternated with release 0.3,** whose runs were made on another day, on another machine of the same kind. Its equal runs gave 5.7 to 10.0 s.
- **The layout differs.** The recording grew from 58 to 70 GiB and fills the disk. So the month's dense stretches (19 GiB) moved from the disk to memory, which spares the S3 stand-in some reads. Each node's cache is 2 GiB in place of 5, and the local tier is gone.
- **`rounds` now includes the rounds of tasks on peers.** Older figures, and the limits computed from them, are too low by an unknown amount.
- **No step was timed alone,** so none can be credited with a share of the gain or of the loss.
- Every run was profiled, and built with frame pointers. Release 0.3's were not, except for one that was profiled.

## The runs

The machine is virtual, with 32 cores (AMD EPYC) and 128 GiB. The host withheld at most 0.04 cores. All figures are measured unless they are marked.
Build A merged the work in progress, and is nearly commit 25d1b63c. None of its 2,509 checked answers was wrong, and no node crashed.

    RUSTFLAGS='-C force-frame-pointers=yes' CFLAGS=-fno-omit-frame-pointer make build
    bench/main.sh target/release --bounds round                 # or --bounds exact
    perf record -e cpu-clock -F 49 -g -C 0-23 sleep 30          # from 30 s after "asking"

| | bounds | cores busy, of 24 | everyday queries | over 500 ms | rows: p50 ms | requests that failed | scans given up with nothing | main number, ms |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| release 0.3, three runs | round | 22.7 to 23.4 | 1,455 to 1,618 | 19 to 48% | 534 to 962 | 0 | 4 to 6 | 5,655 to 9,965 |
| 0bf0ead0, just before this work | round | 22.3 | | 26% | | 0 | 7 | 5,076 |
| **A1** | round | 23.2 | 1,560 | 40% | 783 | 0 | 6 | **3,150** |
| **A2** | round | 23.0 | 1,580 | 34% | 632 | 0 | 4 | **2,715** |
| release 0.3 | exact | 23.1 | 260 | 100% | 27,136 | 584 | | endless |
| **A3** | exact | 23.1 | 450 | 99% | 7,250 | 276 | 8 | **38,068** |

A3's failed requests were all due in the first 20 s, which the main number leaves out. That is why it is finite, and it is still a collapse.

## How long, beside the limit

*The limit* is what the hardware needs for the work that each query did: 30 ms for each round of GETs, and its CPU time spread over 24 cores. CPU, rounds, GETs and MB are means.

| A1, ms | queries | p50 | limit | p99 | limit | CPU | rounds | GETs | MB | 0.3's median run: p50, p99, CPU, GETs |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| one term | 652 | 292 | 62 | 1,422 | 205 | 37 | 2.1 | 30 | 1.7 | 270; 2,107; 66; 16 |
| one service | 325 | 369 | 91 | 1,249 | 248 | 59 | 3.0 | 38 | 2.5 | 363; 2,399; 143; 21 |
| rows | 368 | 783 | 126 | **3,150** | **598** | 213 | 5.2 | 282 | 33 | 845; 8,194; 341; 347 |
| a trace or an id | 215 | 542 | 121 | 1,924 | 251 | 43 | 4.0 | 105 | 7.5 | 575; 1,606; 60; 73 |
| last minute, exact | 177 | 748 | 123 | 11,954 | 1,893 | 561 | 6.5 | 383 | 80 | 786; 4,658; 591; 134 |
| a panel | 4,000 | 725 | 30 | 1,805 | 124 | 11 | 0.4 | 5 | 0.5 | 2,844; 6,975; 44; 3 |
| text in the median day | 26 | 2,879 | 592 | 5,219 | 964 | 2,653 | 13.1 | 333 | 91 | 4,191; 9,988; 2,833; 353 |
| scans, first answer | 76 | 606 | | endless | | 4,417 | 49 | 2,312 | 453 | 602; endless; 2,821; 1,565 |

## What the queries waited for

| A1, % of their time | mean ms | longest | running | queue for a core | GETs | peers | their tasks on peers: running, queue, GETs |
|---|--:|--:|--:|--:|--:|--:|--:|
| everyday, the fastest 90% | 430 | 1,108 | 9 | 42 | 23 | 19 | 11, 36, 40 |
| the next 9% | 1,460 | 2,387 | 9 | 44 | 15 | 26 | 10, 35, 41 |
| the slowest 1% | 2,940 | 4,012 | 18 | 45 | 9 | 22 | 19, 46, 30 |
| panels, the fastest 90% | 676 | 1,199 | | 58 | | 33 | 3, 60, 4 |

The long tail, from the 90th percentile to the last query, is 2.9 s. It was 12.4 s.

## What the cores did

| cores, of 24 | 0bf0ead0 | A1 | A2 |
|---|--:|--:|--:|
| filtering rows | 3.4 | 5.2 | 5.3 |
| parsing footers | 2.3 | 3.1 | 3.1 |
| moving bytes: the store, HTTP, the runtime, the caches | 5.6 | 5.8 | 5.6 |
| the local tier | 1.0 | 0 | 0 |
| building the window | 4.1 | 2.8 | 2.7 |
| searching it | 0.8 | 0.8 | 0.7 |
| summaries and timelines | 1.7 | 1.6 | 1.6 |
| rollups | 0.7 | 0.3 | 0.2 |
| reading whole rows | 0.6 | 0.6 | 0.5 |
| scheduling, peers' calls, planning, replying and the unclassified | 2.4 | 3.2 | 3.3 |
| idle | 1.5 | 0.8 | 1.0 |

## What stands in the way of 500 ms

[what-is-left-after-homes.md](what-is-left-after-homes.md) traces these to the code, and designs cures.
