# Exact bounds and the last minute, under load

Figures are **(m)** measured, **(c)** computed or **(g)** guessed.

**The problem.** With exact bounds [the main benchmark collapsed](time-after-homes.md): 881 requests failed, and queries of under 100 CPU-ms took 56 s. The last minute's slowest queries took 5 to 9 s.
[Reading the code](what-is-left-after-homes.md#2-exact-bounds-collapse) found loops in which waiting made more work. A storm of the same commit agreed (m): all its 135 failures were counts that scanned files which the window lacked, or waited for one that did. Building took 0.35 of its six cores, and scanning 2.9.

No change below was timed alone at full size. Each of the first five has a test of its mechanism.

## The loops

| the loop | what ends it |
|---|---|
| A build was the youngest query on its node, so it ran after those that waited for it. What it had not built was scanned | Builds go before all queries. Large ones take at most three quarters of the cores, so a node that cannot keep up still answers |
| Every query that lacked many rows scanned them. The first burst is 180 distinct panels, over 37M rows without a summary (c) | The first three that want a file scan it, and later ones wait for its build. That is the rule for renting skis: a build costs two or three scans |
| Waiters lent their worker nothing. All started its work again if it turned large, or took a quarter of their time | The worker inherits their class and age. One waiter replaces a large worker. A panel's viewers wait for the first, whatever its size |
| Stand-ins were refused whole if a quarter of their rows was missing, or if the query had queued for three seconds | The range is cut at a second. Blocks answer after it, and the snapshot before |
| A stale snapshot had no stand-ins, and a starved leader makes every snapshot stale | Merges are undone there too, with the margin that topping up allows |

**Where to cut.** Six windows of 1.7 GB hold about 59 s at 103 bytes a log (c), so the start of the last minute is always near the horizon. The cut is the one that costs least, at 400 ns for a row of a flushed file, 100 for a merged one, 16 for a summarized one and 4 for one in a block (g, from the measures below and in [timelines.md](timelines.md)).
Asking twice would double the search. So the asking node first cuts at its own horizon, and a tenth later, since six homes differ by about that much (c). `EXPLAIN ANALYZE` and the slow-query log count the cuts by their three causes.

Commit a506fcad had the cuts, with cruder costs and without that tenth. In six minutes on real machines at the full rate, five query nodes logged 31,700 queries (m). Of those 893 were cut at the horizon, 105 others for files that a home lacked, and none for merges.
The 893 took 17% of all queries' CPU time. Their mean rose from 300 to 630 ms during the run, while the files that the window answered for fell from about 1,400 to 1,100. **So what the window lacks is now memory.**

Asking each ten seconds apart would never ask twice. It would make six times the calls in the usual case, and was not built.

**Pins are gone.** They kept a slow query's blocks only on the node that was asked, which has a sixth of them. A query that waits now renews its snapshot, and blocks linger for ten seconds everywhere.

## A later viewer paid as the first

A timeline's reader sorts all the templates of a section into classes, and caches that for the next viewer. It kept two bytes for each template.
This is an edge of 5 s of recorded timelines: 7.6M logs of 3,000 services, in 172 sections that have not yet been copied together. It is the best of five on one thread, fully optimized, on a crowded machine (m).

| | classes, MB: before | after | cells: before | after | postings, ms: before | after | pages, ms: before | after |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| no term | 0.05 | 0.09 | 156,000 | 156,000 | 0 | 0 | 6 | 6 |
| `timeout` | 12.3 | 0.9 | 167,000 | 14,000 | 9 | 10 to 13 | 54 to 58 | 67 to 75 |
| `to` | 12.3 | 0.9 | 233,000 | 83,000 | 12 | 22 | 54 to 61 | 68 to 71 |
| `status` | 16.8 | 1.1 | 245,000 | 96,000 | 22 to 24 | 41 | 60 to 64 | 75 to 81 |
| `"connection refused"` | 12.3 | 0.9 | 167,000 | 14,000 | 62 to 65 | 45 | 56 | 60 to 70 |
| a phrase of common words that no log has | 0.05 | 0.09 | 156,000 | 0 | 107 to 113 | 4 to 5 | 7 | 5 |

A node of 8 GiB has about 140 MB for results, and is the home of ten panels that count a term in all services (c). With their cells those took 150 to 200 MB, so they pushed each other out, and the standing results with them.
In the main benchmark a section holds a minute, and its classes were about as large as an entry may be (c). Now they are a bit for each template, and a panel takes 1 to 3 MB.
Rows that have nothing that is sought get no cell, where no such row can pass. A phrase's first word, whose postings come in several lists, is sought last, so nothing is sorted.

**The price:** a word's first viewer pays 15 to 35 ms more, for setting and testing bits.

## A small run, starved

`stratum-past` with 120 services, three nodes, 200 dashboards, 40 people and exact bounds. Compilers filled the machine, so the nodes got 3.4 and 3.9 cores in all. Each column is one run (m), and the second has other changes too: admission and the classes of queries.
**The second build had opt-level 1 and debug assertions, and the first was fully optimized.** So their CPU times do not compare.

| | before | after |
|---|--:|--:|
| requests that failed in the first burst, on empty nodes | 1,386 | 172 |
| in the second burst | 0 | 361, of which 15 were people's. Those that were sampled were admission's refusals |
| the share of panels' time on peers that had no name, or was for the window or for shared work | 15% | under 6% |
| answers that were wrong | 0 of 205 | 0 of 326 |

Far fewer fail on an empty window. But a burst still needs more CPU than those nodes had, and the logs show one more loop.

**Viewers that have queued come out of order.** A kept result serves only an asker whose end and whose version are both no earlier than its own. With round bounds 80% of the counts of one service were topped up, at 1.5 CPU-ms each. With exact bounds 50 to 66% were, at 11 ms, and the others took 30 to 44.
The first viewer could also keep its result up to a period's start some seconds back, which any viewer of that burst can top up. That would save about a sixth of a burst (c), and nothing on pages of rows. It was not built.

## Not built

- **Checking totals without reading pages.** The check is the first line of that table for a whole period: about 20 ms and 0.5 MB, once for each period and node (c).
- **Reading a period's shorter side, and subtracting.** It would halve the pages' 60 ms and 10 MB on average, or about half a core in all (c). Later viewers would gain nothing.
- **Spreading timelines over homes.** One edge is already spread over its node's cores, and a panel's viewers meet at one home.
- **Deleting `edges.rs` and `match_lists.rs`.** Named services, small stores and edges of over eight days still have nothing else.

**The limit on a kept result,** about 4.5 MB on a node of 8 GiB, stays. A page of 1,000 rows or a count of 3,000 services takes under half of it (g), and pages were topped up in the run above.

## What building costs

Recorded flushes of all services, with the order, the words and 13 fields, on one thread with the bytes at hand. Each figure is the range of three runs, alternated (m).

| | before | after |
|---|--:|--:|
| a log, ns | 551 to 793 | 493 to 769 |
| a span, ns | 333 to 475 | 301 to 470 |
| the late logs of one file, µs | 859 to 1,218 | 839 to 1,308 |

Words are 60% of a log, the fields of resources 22%, and the order 6%. Sorting numbers in place of pairs and sparing a few copies gained 3 to 11%.
That is 0.9 to 1.4 cores at the full rate, and 0.3 for late rows (c). The 2.7 that were measured must have the rest in cold caches, page faults, shared cores and further fields (g). **The budget of one core is not met.**

Searching the sentences without inverting them would save a third. But each word's query would then read 1.6 MB for each block, which is about a core more in all (c). Only ingesters that write the index would go further, [at the acks' cost](sentences-in-flushes.md).

## Wrong guesses

- **That awaited files should be built from the oldest on.** A window that was too small then built its oldest files first, and had no room for the newest while their waiters held the blocks. The test of the horizon failed. What has been *awaited* longest goes first, and within one query the newest.
- **That a bit for each template would also be quicker,** since it fits the processor's cache. Decompressing and unpacking the codes is most of a page.
