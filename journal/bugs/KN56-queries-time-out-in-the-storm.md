# KN56: In the storm, about half of the queries time out

- **State:** open
- **Test:** [KN60](fixed/KN60-busy-programs-starve-queries.md) has those of the starvation below. The rest is a matter of rates, which no test without timings can show. The same goes for KN57, KN59 and KN73

## The rate of writes
It swung between 20,000 and 580,000 a second, and each peak left rows that queries had to scan. [That is cured](../storm-control.md), and `shedding::storm` in `ingest` holds it. The storm benchmark has not been run since, so the waits of queries stay open.

## What was tried
A query that has used 400 ms moves to threads that run only on idle cores. The scheduler ages queries so that small ones cannot starve a large one, but the kernel knows nothing of that. So while panels fill the cores, large queries get nothing, and keep their places.
A cure ran all queries in front for 10 s whenever those threads had got under a tenth of what they had work for.

    stratum-lab bench --preset storm --records 1M --cores 9 --rate 150k --in-flight-max 2M --duration 80s --timeout 20s --settle-max 5s --check-each 1 --memory 3GiB

Three runs each, in turn, fully optimised, on cores of their own. The second build also had [the smaller caches](fixed/KN58-the-budgets-pass-the-first-alarm.md), and the two changes were not timed apart. No checked answer was wrong.

| | e4404e80 | with both |
|---|--:|--:|
| before the storm: people's p50, s | 13.6, 7.0, 5.3 | 3.4, 1.6, 2.5 |
| their queries that failed; panels that did | 36, 10, 0; 752, 241, 2 | none |
| people's queries that failed, during and after | 51, 70, 74% | **79, 91, 79%** |
| everyday queries that failed, in the whole run | 43, 42, 40% | 35, 38, 34% |
| thousands of records acked a second in the storm | 187, 152, 151 | 132, 142, 167 |

So near their capacity the nodes did much better, and far beyond it worse. Giving the starved queries their turn only moved the failures, which points to a plain lack of processor in the storm itself. The cure was not kept.
KN57, KN59 and KN73 need the full load, and were not run.

## Where the time goes
The command above at `--rate 100k`, with lightly optimised builds, beside other work. A surviving query node has one core. Its threads were timed for 25 s of the storm, and its slow-query log was added up.

| | 46e06746 | with KN60's end, and the newest first |
|---|--:|--:|
| the share of its core that the node used | 92% | 96% |
| of that: queries' threads; connections; transfers; the catalog and peers' calls | 50, 21, 16, 13% | 49, 15, 22, 13% |
| of failed queries' time, on the two survivors: for admission | 76, 79% | 85, 51% |
| for a core | 23, 13% | 13, 47% |
| failed queries that were large | 0 | 0 |
| people's queries that failed, during and after | 70%, and 86% in another run | 86% |

- **It is no stall.** The core is busy, and over nine tenths of a failed query's time are spent in the queues for it. The bucket, the leader and locks hardly show.
- **It is not the starvation of large queries,** since none of those that failed had become large.
- **It is lack of processor.** Some 4,000 queries came in 56 s, to two cores of which queries' threads get half. That is 14 ms for each, and the slow ones that were answered took 30 to 40, with their peers' part.
- **Two things waste some of it.** The failed queries used as much time as the slow ones that were answered, or more. And 529 of the 1,002 searches that one node sent to their homes were taken back at half their timeout, to queue again with half the time. That happens once to a search, so it is no cycle.

**Admitting the newest first did not help.** While a person's oldest waiting query had used half its timeout, their newest got the next place. In a model of the queue, that kept answers at the node's capacity under five times its load.
On real nodes the failures only moved from one queue to the other: so many queries are admitted at once that the queue for the core alone outlasts a timeout. It was not kept. A cure would have to admit by the work that is waiting, and not by memory.

**Why release 0.1 fails less often is still not known,** since it was not run beside these. It has neither the window's builds nor searches' homes. It also refused far more of the live records, so its queries had fewer rows to read.
