# KN56: In the storm, about half of the queries time out

- **State:** open
- **Test:** [KN60](KN60-busy-programs-starve-queries.md) has those of the starvation below. The rest is a matter of rates, which no test without timings can show. The same goes for KN57, KN59 and KN73

## What was tried
A query that has used 400 ms moves to threads that run only on idle cores. The scheduler ages queries so that small ones cannot starve a large one, but the kernel knows nothing of that. So while panels fill the cores, large queries get nothing, and keep their places.
A cure ran all queries in front for 10 s whenever those threads had got under a tenth of what they had work for.

    stratum-lab bench --preset storm --records 1M --cores 9 --rate 150k --in-flight-max 2M --duration 80s --timeout 20s --settle-max 5s --check-each 1 --memory 3GiB

Three runs each, in turn, fully optimised, on cores of their own. The second build also had [the smaller caches](KN58-the-budgets-pass-the-first-alarm.md), and the two changes were not timed apart. No checked answer was wrong.

| | e4404e80 | with both |
|---|--:|--:|
| before the storm: people's p50, s | 13.6, 7.0, 5.3 | 3.4, 1.6, 2.5 |
| their queries that failed; panels that did | 36, 10, 0; 752, 241, 2 | none |
| people's queries that failed, during and after | 51, 70, 74% | **79, 91, 79%** |
| everyday queries that failed, in the whole run | 43, 42, 40% | 35, 38, 34% |
| thousands of records acked a second in the storm | 187, 152, 151 | 132, 142, 167 |

So near their capacity the nodes did much better, and far beyond it worse. Giving the starved queries their turn only moved the failures, which points to a plain lack of processor in the storm itself. The cure was not kept.
Why release 0.1 fails less often is still not known. KN57, KN59 and KN73 need the full load, and were not run.
