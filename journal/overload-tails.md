# The tail is the dashboards' burst

**The problem.** At full size, with round bounds, everyday queries have medians of 0.2 to 0.8 s and [p99s of 1.6 to 6.4 s](true-rate.md#at-the-full-rate). The slowest wait for a core.
We had blamed the window's builds, hedges, late reads of the tier and new connections.

**How it was found.** I sorted a run's queries by when they were asked. Between bursts, the median of each two seconds was mostly 80 to 260 ms. In the five seconds in which the dashboards refresh, it was 800 to 1,400.
Queries of under 128 CPU-ms go in order of arrival, so one of 2 ms waited two seconds behind panels. A sixth of people's queries are asked in those seconds, and so they set every p99.

**The roofline.** At full size a burst is 1,800 panels of 17 to 140 CPU-ms, or about 120 CPU-seconds if none shares a run. The cores have [about 85](isolation.md) in that time.
So the burst cannot fit, and somebody must wait. People's own queries in those seconds need about a fifth of the cores (all computed).

**What was kept** lets people go first, and costs the panels. **It does not reach 500 ms, and the final code has no clean timing at this size.** At full size, an earlier form of it [showed no gain](true-rate.md#three-pairs-and-the-allocator).

## Method

`stratum-past --scale 0.2 --bounds round --engineers 50 --lead-in 45s --warm-up 20s --duration 50s`, on two nodes of two cores and 6 GiB, with the tier on a tmpfs.
Each row is one run, and a p99 is the slowest query or two of its class. Each table is of one optimised build, in which variables turned the changes on. No checked answer was wrong, and no everyday query failed in the runs that are listed.

Compilers filled the rest of the machine, and took some of these four cores. The column *lost* says how many, where that was measured. Equal runs differ by up to a factor of two even so.

## Deferring searches that recur

A node remembers the CPU time that each rounded search has lately taken, with a half-life of 30 s. It knows a search by its request and the length of its range, without its times.
The next run is ranked as if it had come later, by a multiple of that time and at most 4 s. This is decay-usage scheduling, with a question in place of a process. It costs nothing while a core is free,
and while a run waits, more equal searches gather to [share the next](shared-searches.md). A search's first run is not counted.

With 200 dashboards. All but the first two rows have the cache of rows, which is described below.

| p99 ms | lost | one term | one service | rows | an id | a panel: p50, p99 |
|---|--:|--:|--:|--:|--:|--:|
| neither change | 0.15 | 1,258 | 1,493 | 2,827 | 1,872 | 956, 2,780 |
| again | 0.15 | 1,446 | 1,217 | 1,996 | 1,985 | 854, 2,912 |
| the cache of rows alone | 0.12 | 937 | 907 | 1,528 | 914 | 597, 2,065 |
| again | 0.22 | 1,377 | 1,531 | 2,677 | 2,056 | 897, 2,610 |
| deferred by 16 times its CPU time | 0.13 | 1,725 | 1,769 | 2,260 | 1,763 | 627, 3,151 |
| **by 128 times** | 0.17 | 3,212 | 417 | 971 | 566 | 1,092, 4,128 |
| again | 0.26 | 2,619 | 556 | 1,515 | 573 | 1,414, 4,263 |
| by 128 times, and the wait for an equal search adds no age | 0.15 | 2,061 | 331 | 921 | 671 | 1,712, 5,154 |

**Three classes gained, but the main number did not,** because the first class lost. That was all `overview`, the search without a filter, which recurs because everyone begins with it.
In the sixth row its p99 was 3,743 ms, where the class's other kinds had 296 to 363. So such a search is now never deferred (e236cb04). Tasks on peers now carry the deferral too (e625574c). Neither was timed alone.

The final code, which also has other work on edges and shared cache misses, got two runs while other work took much of the cores:

| p99 ms | lost | one term | one service | rows | an id | a panel: p50, p99 |
|---|--:|--:|--:|--:|--:|--:|
| before (3465b9e8) | 1.25 | 2,484 | 1,627 | 3,234 | 2,558 | 1,355, 4,585 |
| after | 1.75 | 1,196 | 1,139 | 2,087 | 1,069 | 992, 4,333 |
| before | 1.13 | 1,705 | 1,955 | 2,109 | 2,049 | 1,185, 3,391 |

The second lost 2.8 of the four cores. Its queries waited 10 to 30 s, many were given up, and I stopped it.

**The price** is that a panel's p99 rose from 2.8 s to 4.2. A person who repeats a search three times, or asks what a dashboard does, waits as a panel does. SQL, exact bounds and progressive answers are never deferred.
A deferred search keeps its place among the node's running queries, so on a small node people can still wait for admission.

## A cache of decoded rows

Panels of rows were nearly half of a burst's CPU time, and each run decoded the same rows as the last. The rows that a top-k scan projects are now cached by file, row group and exact selection (0e3dbded).
Files never change, so nothing goes stale. The scan still fetches and filters.

A page of one service's rows took a mean of 29 and 35 CPU-ms with it, and 45 and 41 without. What that does to waits is within the noise of the table above.

## The tier on a tmpfs

A node reads its own copies on the query's thread, with `RWF_NOWAIT`. A tmpfs refuses that flag, so there each read took a task and a blocking thread. **The full-size runs have their tier on a tmpfs,** so they have overstated what transfers cost.
It is now read in place (1e0f6ff5). In a loop of reads of 64 KiB, in a lightly optimised build, one took 87, 88 and 97 µs of CPU before, and 10, 12 and 12 after. A tier on a disk gains nothing, and it was not timed under a crowd.

## What was not kept

All were undone by f07a187b. These runs had 100 dashboards, and all have bec3db55, which keeps the connection of a GET that is given up.

| p99 ms | commit | lost | one term | one service | rows | an id | a panel |
|---|---|--:|--:|--:|--:|--:|--:|
| nothing | | 0.63 | 562 | 792 | 1,418 | 892 | 1,305 |
| builds never make a query large, and none falls behind by over four times its size | da61bc7c | 0.17 | 776 | 715 | 1,087 | 964 | 1,553 |
| thrifty hedging while the cores are full, and 100 ms of patience for the tier | c4bee3d8 | 0.16 | 863 | 648 | 1,244 | 1,268 | 1,554 |
| builds rank as small queries do | c4bee3d8 | | 780 | 703 | 1,331 | 798 | 1,474 |
| no index of numbers in the window | c4bee3d8 | | 1,163 | 1,011 | 1,528 | 1,371 | 2,018 |
| nothing, on a much busier machine | | | 1,367 | 2,572 | 2,624 | 2,750 | 4,194 |
| likewise: equal searches run at most once a second while the cores are full | c4bee3d8 | | 2,301 | 1,673 | 2,649 | 2,470 | 3,956 |
| likewise: all of those together | | | 1,786 | 2,083 | 3,313 | 3,249 | 4,289 |

The third row cut hedges from 344 a second to 223, and late reads from 9 to 1.5. That saved a hundredth of the processor.

At full size, on a quiet machine and in turn, 3465b9e8 had main numbers of 3,768 and 5,551 ms. With bec3db55, da61bc7c, a1f4e234 and f22725a7 it had 3,929 and 4,233, and a panel's median rose from 327 and 432 ms to 728 and 545.
Hedges and connections cost more over a real network, where none of this was tried.

## The storm

One run of 3465b9e8 at about a ninth of the size: two writers and two query nodes of one core and 2 GiB, 45,000 records a second, 45 people and 45 dashboards. Only 1 of 346 queries failed, so it did not reproduce the failures.
But the p99 was 15 s, and again in the bursts. Once summaries lag, each panel of a word in all services scans the same 260 row groups, for 220 CPU-ms. The slowest spent a quarter to a third of their time waiting for admission.
**Why more queries fail than with 9246220c is still not known,** and the storm has not been run with the changes above.

## Wrong guesses

- That hedges, late reads and the window's builds made the tail. They take processor, but the tail is the order of the queue for five seconds in thirty.
- That deferring the dear panels would do. Most take a few milliseconds, and fill the cores by their number.
- That `overview` was too cheap to be deferred. It is asked far more often than any panel.
