# Where the time goes, after the scheduler

**The problem.** [After homes](time-after-homes.md) the main number was 2.9 s, against a target of 500 ms, and exact bounds collapsed. [One scheduler and admission](one-scheduler.md), [the window's mended loops](exact-bounds-under-load.md), [cheaper GETs](cheaper-gets.md), [pages](pages-at-full-size.md) and [searches for traces](trace-search-steps.md) were meant to cure that. This is their measure at full size.

**The result.** The main number is **1.3 s, the median of 1.2, 1.3 and 1.4. The target is missed 2.7-fold.** The commit before this work, run in turn with it, gave 2.7, 3.9 and 3.4 s.

- Of everyday queries, 9 to 13% take over 500 ms, in place of 37 to 42%. They do about the same work as before, and queue less.
- **Exact bounds no longer collapse for people:** 2.1 s, against a target of 2. Their panels take 10 s at the median.
- **An idle cluster's slowest page takes 1.1 s,** so free cores alone would not reach the target.
- **Some things got worse.** A panel's p99 rose from 1.9–2.2 s to 2.4–3.4. On empty nodes, the p99 of rows rose from 2.7–3.6 s to 4.0–4.6. [The storm](#the-storm) fails no person's query, but is slow, refuses half of the panels, and took fewer writes.

## The runs

*Before* is commit b11a52be, *half-way* is 746c8c9a, and *after* is 42aebbf0. Half-way has the classes, the scans' allowance, the window's first loops and cheaper footers. It lacks admission and direct GETs.
The machines are virtual, with 32 cores (AMD EPYC) and 128 GiB. Before and after shared one machine and after's recording, and ran in the order shown. Half-way had its own of each. All figures are measured, and all builds had frame pointers.
None of 9,424 checked answers was wrong, and no node crashed.

    RUSTFLAGS='-C force-frame-pointers=yes' CFLAGS=-fno-omit-frame-pointer make build    # then copy the programs to after/ or before/
    bench/main.sh after --bounds round                 # or --bounds exact, or with --preset idle
    bench/main.sh after --bounds round --writer after/stratum --binary before/stratum
    perf record -e cpu-clock -F 49 -g -C 0-23 sleep 30          # from 30 s after "asking"

| | bounds | profiled | steal, cores | cores busy, of 24 | over 500 ms | rows: p50 ms | a panel: p50; p99 | requests that failed | main number, ms |
|---|---|---|--:|--:|--:|--:|--:|--:|--:|
| **after** | round | yes | 0.05 | 21.7 | 9% | 387 | 375; 2,554 | 0 | **1,232** |
| after | exact | yes | 0.01 | 22.9 | 42% | 651 | 10,061; 18,203 | 1 | 2,069 |
| before | round | yes | 0.00 | 23.1 | 37% | 754 | 540; 1,889 | 0 | 2,747 |
| **after** | round | | 0.00 | 22.0 | 13% | 429 | 316; 3,353 | 0 | **1,335** |
| after, idle | round | | 0.19 | 5.8 | 1% | 244 | | 0 | 1,122 |
| before | round | | 0.28 | 22.4 | 40% | 789 | 713; 1,853 | 0 | 3,884 |
| **after** | round | | 0.01 | 21.5 | 12% | 421 | 489; 2,422 | 0 | **1,443** |
| before | round | | 0.02 | 23.0 | 42% | 824 | 631; 2,219 | 0 | 3,415 |
| half-way | round | yes | 0.22 | 22.8 | 35% | 727 | 2,184; 10,444 | 0 | 2,042 |
| half-way | exact | yes | 0.05 | 23.2 | 91% | 1,592 | 26,892; 57,511 | 3 | 4,314 |
| half-way, idle | round | | 0.00 | 7.2 | 3% | 258 | | 0 | 980 |
| half-way | round | | 0.00 | 22.6 | 23% | 536 | 717; 2,627 | 0 | 1,841 |

After's one failure was a search for traces that admission refused while the nodes were empty, which the main number leaves out. In each run with the whole crowd, three to six scans were also given up after 10 s with nothing to show.
**No step was timed alone.** Exact bounds and the idle cluster have one run for each build, and an idle p99 is the slowest of 64 pages. Part of the gain is the benchmark's own request for a status: the listing that it starts took over half a core, and is now paced.

## How long, beside the limit

These are of after's median run. *The limit* is 30 ms for each round of GETs, and the CPU time spread over 24 cores. CPU, rounds, GETs and MB are means.

| ms | queries | p50 | limit | p99 | limit | CPU | rounds | GETs | MB | p99 in the three runs | before's median run: p50; p99; CPU; rounds; GETs |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| one term | 715 | 136 | 61 | 630 | 195 | 33 | 1.9 | 29 | 1 | 455 to 630 | 263; 1,335; 37; 2.1; 30 |
| one service | 351 | 176 | 91 | 675 | 219 | 47 | 2.9 | 38 | 2 | 557 to 675 | 336; 1,209; 51; 3.0; 41 |
| **rows** | 399 | 429 | 99 | **1,335** | 498 | 198 | 4.2 | 286 | 33 | 1,232 to 1,443 | 824; 3,415; 220; 5.1; 278 |
| `filter-newest` | 132 | 398 | 95 | 1,293 | 492 | 152 | 4.1 | 157 | 31 | 1,142 to 1,459 | |
| `filter-slowest` | 41 | 366 | 93 | 1,307 | 323 | 120 | 3.5 | 168 | 18 | 927 to 1,307 | |
| `term-newest` | 103 | 402 | 98 | 1,070 | 276 | 244 | 3.3 | 175 | 34 | 855 to 1,102 | |
| `term-slowest` | 44 | 472 | 123 | 1,865 | 335 | 257 | 4.0 | 139 | 19 | 1,719 to 1,888 | |
| `trace-search` | 47 | 537 | 249 | 1,142 | 672 | 197 | 9.6 | 1,314 | 80 | 962 to 1,195 | |
| `services-p95` | 32 | 250 | 41 | 1,197 | 119 | 254 | 1.2 | 17 | 2 | 474 to 1,197 | |
| a trace or an id | 240 | 299 | 120 | 927 | 272 | 39 | 3.8 | 104 | 7 | 797 to 927 | 615; 2,152; 39; 4.0; 99 |
| last minute, exact | 197 | 343 | 116 | 1,412 | 538 | 219 | 4.4 | 185 | 23 | 1,206 to 1,412 | 886; 6,926; 535; 6.3; 371 |
| a panel | 4,000 | 316 | 30 | 3,353 | 124 | 9 | 0.4 | 4 | 0 | 2,422 to 3,353 | 631; 2,219; 11; 0.4; 5 |
| text in the median day | 30 | 843 | 392 | 1,952 | 988 | 2,017 | 10.2 | 233 | 70 | 1,654 to 1,952 | 2,660; 8,759; 2,207; 10.5; 270 |
| scans, first answer | 82 | 309 | | endless | | 5,598 | 60 | 3,191 | 762 | endless | 611; endless; 4,768; 47; 2,425 |

Every class misses its target. With exact bounds, the first four classes' p50 and p99 were 365 and 1,077; 378 and 900; 651 and 2,069; and 453 and 1,239.

## What the queries waited for

| % of their time | mean ms | longest | running | queue for a core | GETs | peers | admission | their tasks on peers: running, queue, GETs |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| everyday, the fastest 90% | 214 | 543 | 15 | 19 | 38 | 20 | – | 13, 25, 47 |
| the next 9% | 693 | 1,039 | 12 | 26 | 24 | 32 | – | 14, 26, 52 |
| the slowest 1% | 1,328 | 2,561 | 31 | 15 | 22 | 30 | – | 29, 20, 44 |
| panels, the slowest 1% | 3,557 | 4,051 | – | 8 | – | 11 | 65 | –, 66, 5 |
| *before:* the fastest 90% | 434 | 1,146 | 10 | 39 | 23 | 23 | – | 9, 41, 36 |
| *before:* the slowest 1% | 3,249 | 5,936 | 16 | 42 | 9 | 25 | – | 11, 46, 36 |
| *exact:* the fastest 90% | 435 | 848 | 13 | 27 | 20 | 35 | – | 9, 52, 26 |
| *idle:* the fastest 90% | 151 | 344 | 17 | 3 | 52 | 21 | – | 14, –, 67 |

## Why the last ones were last

**They have more work, and no longer wait behind others.** The first three of these were among the four slowest of all three runs.

| the slowest | ms | CPU ms: its node; peers | rounds | GETs | MB | what it did |
|---|--:|--:|--:|--:|--:|---|
| `filter-newest`, an attribute in one service | 2,548 | 985; 3,070 | 39 | 4,964 | 1,123 | read 2,811 row groups to select 590 rows |
| `term-newest`, one word | 1,972 | 674; 2,626 | 8 | 3,389 | 679 | read 3,169 row groups and selected 54,000 rows, in one wave |
| `term-slowest`, a negated attribute | 1,861 | 1,273; 288 | 5 | 536 | 62 | computed on its own node for 78% of its time, with 2,249 places from the lists |
| `term-slowest`, the same with a status | 1,327 | 613; 222 | 10 | 547 | 39 | the same, for 49% |
| *idle:* `term-slowest`, no filter | 1,119 | 1,003; 212 | 4 | 209 | 43 | the same, for 81%, with 4,520 places |

## What the cores did

| cores, of 24, in the 30 s profiled | before | half-way | **after** | after, exact |
|---|--:|--:|--:|--:|
| filtering rows | 5.3 | 5.5 | **5.6** | 4.3 |
| parsing footers | 3.0 | 1.4 | **2.6** | 1.6 |
| moving bytes: the store, HTTP, the runtime, the caches | 5.6 | 5.8 | **3.7** | 4.1 |
| building the window | 2.8 | 3.0 | **2.8** | 2.7 |
| searching it | 0.8 | 0.9 | **0.8** | 2.6 |
| summaries, rollups, whole rows, planning, replying and the rest | 5.5 | 6.3 | **6.2** | 7.8 |
| idle | 1.0 | 1.1 | **2.3** | 0.9 |
| *of all that,* on the threads for large queries | 4.8 | 7.4 | **9.2** | 6.2 |

Nine tenths of the filtering and of the data files' footers now run on the threads for large queries. Scans take what the others save.

## The storm

Each is one run, on a machine of its own, with every query logged and 20 s profiled. **They differ in length, and so in the backlog's size, and after's benchmark also retries refused panels.** None of 653 checked answers was wrong, and both counted the whole store.

    stratum-lab bench --preset storm --cores 26 --rate 400k --in-flight-max 4M --duration 120s --timeout 20s \
        --settle-max 5s --check-each 1 --memory 6GiB --flag slow-query=0s

| during and after the storm | before, 80 s | after, 120 s | target |
|---|--:|--:|--:|
| people's queries that failed | 23 of 385 | **0 of 978** | none |
| their p50; p99, s | 4.8; endless | 1.2; **11.9** | a p99 of 1 |
| panels that failed | 112 of 1,500 | 776 of 1,429 | |
| the oldest panel, s | | **90** | 60 |
| quiet senders' tries refused; their worst ack p99, s | 0 of 2,073; 5.8 | 0 of 3,218; **11.3** | none; 3 |
| live data, while the backlog loads | 97% | **68%** | all |
| records acknowledged a second in the storm; of the survivors' capacity | 569,000; 108% | 316,000; **48%** | 80% |

Filtering rows took about half of the six surviving query cores in both, nearly all of it on the threads for everyday queries. The slowest were counts of one term, which scan files that neither a summary nor the window has.
**The writes may have got worse, and the cause was not traced.** Release 0.3's runs gave 400,000 to 530,000 records a second, 62 to 98% of live data, and acks of 5 to 11 s.

## What stands in the way of 500 ms

1. **The slowest spans of all services** take 0.6 to 1.4 CPU-seconds on the node that was asked, about one thread's worth, even when it is idle.
2. **Pages that the lists place badly** read 1,700 to 3,200 row groups for a few hundred rows.
3. **A search for traces** has ten rounds and 1,300 GETs. Its median is 400 ms on an idle cluster.
4. **The kernel's queue.** By `/proc/PID/task/*/schedstat`, the threads for everyday queries ran for 9.2 cores and were runnable for 6.1 more. Those for transfers ran for 1.6 and were runnable for 3.4. The scheduler's classes do not reach that wait.

## Wrong guesses

- **That priority would bring the queue for a core down to a few milliseconds.** It is still a fifth of the typical query's time, and a quarter of its tasks' on peers.
- **That cheaper footers would free their cores.** Their share fell to 1.4 and came back to 2.6, almost all of it for scans.
