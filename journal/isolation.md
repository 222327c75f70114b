# Scans, bursts of panels, and everybody else

**The problem.** In the main benchmark three scans begin each second, and every 30 s come 2,000 panels within 5 s. An everyday query should wait no longer beside them than alone.
At full size, 35 of its 44 s had been [in no counter](true-rate.md#after-the-first-work-on-queries).

**The roofline.** Beside scans: one time slice for each step, and nothing for the network. In a burst: nothing, if its work fits. 24 cores, less transfers and the window, have about 85 CPU-seconds in those 5 s, so a panel may cost some 25 ms.

**That was not reached.** Tails in a crowd are still mostly the queue for a core, behind other everyday queries, which no order of the queue removes.

All runs are of a fifth of the services, on two nodes of three cores, with incremental builds and round bounds, **once each**. Compilers kept the rest of the machine at a load of 50 to 190, and the same query's CPU time varied by 15% between runs.
A class's p99 is its slowest query or two. No checked answer was wrong.

## First, account for the time

| option | |
|---|---|
| A clock for each kind of wait, as before | They overlap, and what nobody thought of is in none |
| Trace each query, and find its critical path | Exact, but too dear to leave on, with thousands of tasks a query. Not built |
| **Charge each moment to the first wait that applies, in a fixed order** | Chosen. The parts add up. It blames the processor when a query waits for both that and the bucket |

A peer sends its own account back with each task. `bench/waits.py` digests a run's logs. With 50 people and 50 dashboards, these were small, and were left alone:

| ms a request | p50 | p99 |
|---|--:|--:|
| compiling the search and writing its reply | 3 | 14 |
| the call to the leader | 1 | 13 |
| the read of the lease, after the work was done | 0 | 63 |
| SQL's workers | 0 | 36 |
| the tier | 0 | 20 |
| in no other counter | 2 | 33 |

The queue for a core was 70 to 99% of the slowest queries of nearly every shape. The count of rounds is too high where GETs start one after another without depending on each other: a search for traces shows 19 and has about 5.

## What scans still took

| they took | found by | now |
|---|---|---|
| **Everybody's peers.** A scan's task that got no processor on a peer for 750 ms made this node leave that peer alone for 5 s, for all queries. The window then builds its blocks again elsewhere | reading, after 14 overdue tasks in one run | Only a peer that fails a probe is lost. That takes 470 ms, where a paused one took 750 to 1,150 |
| **Connections to peers.** One that a scan had opened was served by idle-priority threads, whoever used it next | reading | Two pools |
| **Threads for transfers.** One scan made 24,500 GETs at full priority. With over 256 in flight, nobody's were hedged eagerly | the log | Threads and connections of their own |
| **2.5 s in front,** if their work was opening files or summaries, which no plan counted | the log | Objects to open count at once, and each GET as 150 µs |
| **A thread for up to 125 ms** at a time. One poll could parse hundreds of footers | `longest_poll_ms` | It yields between them. Polls of up to 87 ms were left |
| **The cache of footers** | reading | Theirs go first |
| **Shared work,** if its owner turned out large after others had begun to wait | reading | They stop waiting |

The first two may be why the window collapsed at full size. That was not shown.

**These were not timed one by one, and together they showed no gain in any p99.** 30 people asked cheap kinds and scans, 1.2 scans a second. The second run had the busier machine, and has neither the first row nor the last, nor the count of GETs.

| | cores in front: queries, transfers | in the back | one service: p50, p99 ms | rows | an id | a scan's first answer, p50 |
|---|--:|--:|--:|--:|--:|--:|
| before (52a842bb) | 2.39, 1.06 | 1.30 | 165, 801 | 389, 1,438 | 258, 1,137 | 319 |
| after (as 3f207748, without the window) | 2.24, 0.84 | 1.93 | 154, 717 | 398, 2,074 | 275, 1,637 | 310 |

So work moved to the back, but the tails had another cause. The two threads for transfers were full for up to a second at a time, of small GETs in front. A GET takes about 190 µs in these builds, flat over the HTTP client, signing, allocation and the kernel.
A client of our own might take a quarter of that. It was not built, since it would have to repeat what the library knows of three clouds.

**A mistake: scans' transfers under `SCHED_IDLE`** (03bf2b11, and the second run above). Small reads then twice stalled for about a second. Such a thread has a weight of 3 against 1,024, so if it is interrupted while it holds a lock that other transfers need, it keeps it for that long (computed).
They now have a niceness of 9, which is enough, since only scans that get the processor make GETs. Closing one of the tier's files could have blocked those threads too, and was moved off them. Which of the two it was, if either, is not known.

## The order in a backlog

A query's age is halved for each doubling of its size. So in a burst a page of rows waited 6.9 s at the p99, where a count waited 2.0, and rows set the main number.
The other design (8c2af41e) lets no query that is not large fall behind by more than the time that it would take alone. 70 people and 70 dashboards, with one binary:

| p99 ms | large from | one term | one service | rows | an id | a panel | empty nodes: one term, rows |
|---|--:|--:|--:|--:|--:|--:|--:|
| halved | 2.5 s | 490 | 409 | 1,655 | 2,804 | 518 | 4,333, 4,323 |
| halved | 1.5 s | 1,002 | 765 | 1,710 | 3,308 | 1,481 | 1,113, 2,404 |
| bounded | 2.5 s | 1,376 | 1,916 | 2,216 | 2,163 | 2,497 | 9,159, 10,202 |
| bounded | 1 s | 1,348 | 776 | 1,664 | 2,351 | 481 | 1,093, 1,686 |

A **simulation** replayed the first run's queries on fewer cores, which has no noise:

| p99 ms, by CPU time | under 32 ms (1,700 queries) | to 256 (338) | to 2,500 (40) |
|---|--:|--:|--:|
| 2 cores a node: halved; bounded | 294; 1,093 | 627; 1,073 | 2,961; 1,937 |
| 1 core: halved; bounded | 1,283; 4,973 | 2,107; 4,985 | 10,389; 5,313 |

Bounding does lower the worst class, and so the main number. But it makes the tail of the other 98% up to four times worse, since scans that are not yet known as such keep their place too. **It was removed.**

Calling queries large sooner helped empty nodes in both runs, and made no clear difference to running ones. Those runs are from before a81586fe, which made empty nodes' first searches cheaper, so the limit stays at 2.5 s until that is timed again.
With 2.5 s, one and two queries of the exact last minute passed their timeout of 15 s on empty nodes.

## A killed node

Three nodes of two cores, 40 people and 20 dashboards, with one node killed half-way. That build still had the bounded order. No query failed, and none of 160 checked answers was wrong.
Medians were 106 to 315 ms. The four classes' p99s were 2.2 to 4.0 s, and the last minute's 7.3, mostly for want of processor, which is far beyond the targets for empty nodes. There was no such run without the kill, and none with a paused node.

## Hedging a wide round

A page of rows or a search for traces waits for the slowest of hundreds of GETs. Over 64 MB or 256 GETs, it had the policy of scans. From a **simulation**, with a median of 30 ms and a p99 of 150:

| repeated | more GETs | 20 GETs: p50, p99 ms | 300 | 700 |
|---|--:|--:|--:|--:|
| the slowest 4.5%, as for scans | 5% | 106, 183 | 147, 218 | 162, 254 |
| the slowest fifth, once | 20% | 84, 157 | 124, 210 | 138, 208 |
| **that, and twice more at half the interval** | 25% | 85, 121 | 112, 142 | 119, 154 |
| the slower half, twice, as for light queries | 58% | 70, 105 | 96, 134 | 104, 150 |

In the runs above a search for traces made 1,657 GETs with it and 1,464 without, and was no faster, since it waited for the processor.

## Smaller things, none timed alone

- **A peer fetches a split's bytes beside its footer.** The asking node has the footers, so sharing a page of rows had cost one more round.
- **A node reads its own copies on the query's thread,** if the page cache has them (`RWF_NOWAIT`). That saves a task, three changes of thread and a second copy in memory.
- **The run queue is a heap,** ranked anew every 4 ms. Walking all waiting queries at each poll took 1.4% of the cluster at full size.
- **What has not fitted in the tier stays out,** until the nodes change. Room comes and goes with each merge, so objects at the boundary could be fetched again and again. After a surge, the tier now refills only with new objects.
- **A large query ranks by what it has used until it has shown an answer,** or a month's scan would get no turn. One or two scans in 25 still show nothing within their 10 s.

## A loss behind a copy

With a sound copy in the tier, no query asked the bucket, and so none met a loss there while the object's earlier version still existed.

| option | |
|---|---|
| A HEAD of each copy | Misses damage, and costs requests while nobody asks |
| **Repeat one of its reads against the bucket,** after 15 s, 1 minute and then every 4 | Chosen. It finds what a query would have |
| And put the copy back | A PUT can land after a merge or a purge has deleted the object, and no condition on it rules that out. Not built |

The first version reported hundreds of sound files as damaged. Small files are read whole, with no checksum, and it verified them against zero. Its test had made only reads with checksums.
