# Keeping large queries out of the way

**The problem.** At the full rate a join or a substring search reads gigabytes. The [first run](full-rate.md) had an everyday p99 of 3.3 s, and 6.5 s
in its last minute, though medians held and query nodes had half their cores idle. Turns at a core put small queries first. Nothing else did.

## How the options were compared

One cluster took 1.9M records a second, with 200 engineers and four query nodes of eight cores. Switches, never committed, changed every minute.
From minute 17, two more users searched three minutes of all logs for a substring, without pause. A p99 here is the second slowest of about 150 queries.

| network | cores | minutes | trace by id, p99 ms | errors by service, p50 / p99 | trace search, p99 |
|---|---|---|--:|--:|--:|
| **the crowd alone** | | | | | |
| no limit | turns | 6, 10, 14 | 400, 386, 456 | 84 / 455, 71 / 537, 110 / 809 | 1234, 1382, 1396 |
| no limit | and own threads | 8, 12, 16 | 343, 350, 479 | 66 / 239, 85 / 370, 92 / 523 | 1673, 1454, 1300 |
| a window by the first byte | and own threads | 7, 11, 15 | 701, 411, 869 | 90 / 584, 78 / 295, 90 / 444 | 1655, 1779, 1702 |
| a window of 24 MB | and own threads | 5, 9, 13 | 266, 284, 355 | 66 / 207, 80 / 235, 74 / 330 | 1036, 1182, 1516 |
| **with the two searchers** | | | | | |
| no limit | turns | 18, 22 | 825, 2429 | 556 / 1833, 908 / 2605 | 3620, 6617 |
| no limit | and own threads | 20 | 1511 | 143 / 980 | 6263 |
| a window by the first byte | and own threads | 19, 23 | 4574, 2090 | 138 / 1448, 155 / 2313 | 10227, 8252 |
| a window of 24 MB | and own threads | 17, 21 | **448, 414** | 106 / 340, 119 / 1224 | **1569, 2878** |

The bucket had only six machines, which also made the load. With the searchers they sent 2 Gbit/s each, so the queue may have been at either end.

## Cores: threads of their own

A turn cannot be cut short, and a join's operators take none. A count from rollups takes hundreds of turns in a row, and waited at each.
So a query that had 4M rows to read, or had used 400 ms, was made to go on in a second set of threads with a lower priority. The kernel interrupts those.
That took the median of errors by service from 556 and 908 ms to about 140. It did nothing for queries that wait for the bucket.

A node with under 512 MiB of `--memory` for each core has no second set, since every busy thread keeps pages of its own. With one, a node of 1 GiB reached 957 MiB
under the checker, where 855 had been the most. That the threads were the cause is a guess.

Keeping some cores free of large queries was not built: it idles them, and cannot be done on a node of one or two.

## Network: a window

A query's first 8 MB are never held back. Beyond that, queries share a window of bytes in flight, and the one that has read least goes first.
24 MB suits these links, but would hold a node on a fast one to about 320 MB/s (computed). So the window has to find the link's speed.

- **By the wait for a first byte** (commit be96ca2), which should rise when a queue forms. It was worse than no limit. The median wait hardly
  moved while the tail went to seconds, and the estimate of the usual wait crept up with it, so the window grew to 690 MB.
- **By how fast large replies arrive.** Chosen. S3 gives one request about 90 MB/s, and a full link cuts that many times over, so nothing has to be learnt.
  Where replies are always slow, the window stays at 24 MB.

On the same store, with the searchers and no ingest, a minute each:

| | trace by id, p99 ms | trace search, p99 | heavy queries that passed 60 s |
|---|--:|--:|--:|
| by replies, from cold caches | 441 | 2263 | 0 |
| 24 MB | 374 | 1350 | 13 |
| by replies | 380 | 1686 | 1 |
| no limit | 1282 | 4240 | 3 |

**The price** is that the largest scans go last. When there is more to read than the network carries, they are the ones that run out of time.

**A deadlock**, which a review found and no test had. Room was held by the reader's future. A scan stops polling its opens while it waits for its runs, and
those waited for the room that the opens held. Six cold scans of 700 files all ran out of time on an idle node. The wait now has a task of its own (5f1c804).

**On one machine,** at 100M records, side by side with the build before (7480723) on a busy machine. Runs of 40 s, before that fix:

| | before | after |
|---|---|---|
| `--preset heavy`: a trace's p99, ms | 730, 470 | 320, 397 |
| the same: a substring's p50 and p99 | 717 and 1483; 603 and 1576 | 506 and 1735; 559 and 1713 |
| `--preset dashboards`: the worst p99, once | 1202 | 695 |

## At true density: one size for every queue

On `dense`, with six cores for two nodes, an id's p99 was 5 s though it used 0.1 s of CPU. The slow-query log now says what a query waited for. With
that and the code, these were the places where little work waited for much:

| queue | what was wrong | now |
|---|---|---|
| CPU permits | All queries under 400 ms had one rank, and went by age. A scan was sized by its rows, whether it read a byte of each or thirty. A permit lasted a morsel, up to 50 ms | The size is CPU time, used or expected from the bytes of the morsels planned. Ranks double from 32 ms. A permit is offered back after each row group |
| Threads | Only new tasks of a large query went to the back. Its pruning, its summaries and its merging stayed in front | A task moves when its query turns out large |
| Memory for reading ahead | Two scans took it all. Everybody else then read one morsel a round trip | Each rank leaves more of it to those before. A large query starts with 24 MB, and gains what it has decoded |
| Peers | Every task ran in the back, with one rank. A peer that refused one scan was left alone by all | A task carries its query's size. A refusal is for that scan |
| The network's window | A query of 30 MB shared it with those of 3 GB | Smaller ones may go beyond it, up to fourfold |
| The cache | Scans went through it | Once it is full, it takes nothing from a query that reads a quarter of its size |

A query's first morsel is scheduled as if it were a query of its own, so that a progressive answer starts however busy the node is. Among large queries,
one that has shown an answer so far counts fourfold. That favours the benchmark, whose everyday searches do not ask for progress; the web UI's all do.

**A wrong guess: that a niceness of 19 makes threads take only what is left.** By its weight the back should have had an eighth of the queries' CPU. It had
a third, while queries in front waited 25 s for a permit. Probably Linux, finding no idle core, wakes a thread in front beside another of those; that was
not traced. It counts a core that runs only `SCHED_IDLE` threads as idle. One run each, of one binary, with the policy set from outside:

| p99 on `dense`, s | one term | one service | rows | needles | the back's share of queries' CPU |
|---|--:|--:|--:|--:|--:|
| niceness 19 | 15.9 | 17.5 | 14.3 | 0.94 | 32% |
| **`SCHED_IDLE`** | 12.4 | 7.2 | 2.6 | 0.78 | 21% |

**The price** is that a query of over a second of CPU (since raised to 2.5 s) gets next to nothing while smaller ones fill the cores. In that run two counts that had to scan
ran out of their 60 s. Scheduling cannot help those: they need less work, or more cores.

**Where it stands.** Two hours of `dense` (84M records), 200 people, six cores for two nodes, a minute a run, on incremental builds. The first row has the same
summaries, and none of this section, [rows-by-counts.md](rows-by-counts.md)'s late materialization or the scan's use of templates. No checked answer was wrong.

| p99, ms | one term | one service | rows | needles | a scan's first answer |
|---|--:|--:|--:|--:|--:|
| before, one run | 4,083 | 5,914 | 12,369 | 5,409 | 836 |
| large from 1 s of CPU (5fd8df9), one run | 357 | 748 | 4,265 | 799 | 341 |
| **large from 2.5 s** (65812d1), three runs | 474, 423, 689 | 804, 891, 968 | 1,324, 1,243, 2,589 | 721, 854, 938 | 328, 332, 347 |
| the same, with a field's id left to the index (6a3ec70), one run | 542 | 1,102 | 1,858 | 760 | 344 |
| the aim | 500 | 1,000 | 1,000 | 500 | 1,000 |

A search for 1,000 scattered rows takes 1 to 2 s of CPU. Keeping those in front cut their tail, and cost the lighter classes 50 to 300 ms.
From 65812d1 on, e-mail addresses are indexed too. Where the cores are full of everyday work, as on `busiest` and `wide` with six, the dearest everyday queries
still wait for tens of seconds.

## Three things that profiles found

1. **Page faults.** A query node spent up to half its CPU in the kernel, and stalled 44,000 times in twelve minutes to make a huge page: its disk cache had filled the
   machine's memory, and the allocator gave back and faulted in 200 MB a second. Freed pages are now kept for a minute while `--memory` is far off.
   In the next run no node stalled in the first ten minutes. A busy node with much `--memory` looks larger for it.
2. **A dense edge.** One count of errors took 1.4 s and read 187 kB. A day's rollup was thin but for its last minutes, so it was taken for thin, and
   millions of errors were read one by one. The footer now has the last word.
3. **Joins ran on one node**, which could not cache the 8 GB of trace ids that they all read (computed). The small side's traces now go to each peer once, as a
   bloom filter of up to 8 MB, and each node filters the spans that it has cached. Parquet's filter took a quarter of a node's CPU there; ours is one word for each trace.

## Wrong guesses

- That the network was the whole cause. With the three fixes above, and another in [index-at-scale.md](index-at-scale.md), the crowd alone met its targets with no window at all.
  These machines may also have been faster than the first run's.
- That a window should follow delay, as LEDBAT's does.
