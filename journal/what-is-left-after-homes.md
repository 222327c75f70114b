# What is left after homes

[Homes](homes.md), [lists](pages-from-lists.md), [the follower](window-follower.md), [timelines](timelines.md), [standing results](standing-results.md) and [the scan lane](scan-lane.md) shortened the tail at full size. But the typical query got slower, and exact bounds still collapsed.
This file traces five symptoms to the code, and designs their cures. **No cure here has been built, so every gain is an estimate.**

A finding is **shown** if a run had it, **read** if it follows from the code, and otherwise **guessed**. Lines are those of commit 02ff3b1f, under `crates/`.
The *small runs* are `stratum-past` with 60 services and three nodes, all on two cores of a busy machine, at opt-level 1. Each was made once. They show mechanisms, and their times mean little.

## The order of work

| | the change | it deletes | expected gain |
|--:|---|---|---|
| 0 | Name the waits that are now `other`. Count footers decoded, and why stand-ins were refused | | It settles the guesses below in one run |
| 1 | [The follower goes before all queries](#2-exact-bounds-collapse) | `BACKFILL_RANK` | No query waits seconds for a block |
| 2 | [One allowance in place of the lane's thresholds](#1-scans-in-the-front) | `Lane::Scan`, three thresholds, the count of weight | About 2 of the front's 12.4 cores |
| 3 | [Open no further ahead than is read, and allocate less](#4-footers) | Two long queues, a lazy box for each row group | 1.5 to 2 of 2.8 cores |
| 4 | [Keep what stand-ins have answered](#3-the-last-minute) | The 3 s of slack | The last minute's slowest, from 6.5 CPU-s to 2 or less |
| 5 | [Rank everyday queries by age alone, up to 0.5 s](#5-searches-for-traces) | | Searches for traces near their idle times |

## 1. Scans in the front

`Lane::of` sends a query to the back at once only if it names no service and no level, and wants no page (`plan/src/lane.rs:47-53`). That is a histogram of a regex or a number in all services: at most one in ten of the benchmark's scans (read).

| kind | its lane | why it stays in front |
|---|---|---|
| `scan-median-day`; a regex or number in one service; an access log's histogram | `ScanIfMany` | The median day read 64 MB for 2.6 CPU-s before these changes, which is under the threshold of 100 MB |
| `scan-id-groups` | `ScanIfMany`, for its level | Errors are few bytes. Its work is footers, which have no weight |
| Pages of a regex or a number | `ScanIfMany` | Only the waves planned so far count |
| Pages of `scan-terms` and `scan-access-log` | `Everyday` (`lane.rs:39`) | Summaries count words, though not these together, or not in that service |
| Histograms of `scan-terms` | none, until one tile needs 256 objects (`scan/src/aggregate/summaries/shapes.rs:175`) | Its tiles are not added up |

There are three faults.

- **Weight is not work (read).** It leaves out footers, and the bodies that are fetched where templates cannot tell (`scan/src/morsel.rs:119-138`, `filter.rs:260`). The lane's design took 100 MB for 0.6 s, and the median day's rate makes it 4 s.
- **The backstop sees one node (read).** A query is large after 2.5 s on a node. What peers spend goes only to the log (`cluster/src/peers.rs:190`), and a peer's account ends with the last task that it has (`remote_tasks.rs:253`). Homes now do five sixths of a scan, so that is up to 15 s in all.
- **Rank sees one node too (read).** A scan of 2.4 s ranks as 0.4 s, which quarters its age (`scan/src/cpu_scheduler.rs:199`). Two seconds in, it goes before every panel younger than 425 ms. Counted whole, it would go after them all. The same discount helps dear pages, and may be part of why the tail got shorter (guessed).

**Shown,** in a small run of scans alone: the front's threads took 0.70 cores and the back's 0.17. One grouping by id opened 10,590 files, and one histogram used 2.2 CPU-s. Both were given up after ten seconds, and neither ever became large.

Two figures mislead. A scan is given ten seconds, so its 4.5 CPU-s is partly what was free, and full cores are no fault. And the profile does not say whose the front's filtering is: some is the last minute's (section 3).

**Why the back delays the front (read).** `Cores` counts only turns (`cpu/src/cores.rs:87-91`). The threads for transfers and peers' calls take 5.3 cores and no turns, so the back fills cores that are not free, at the same niceness.
It also keeps its tenth in a burst (`cores.rs:101-111`), and its own transfers are charged to nobody. A burst then needs 11.7 cores for the front, 4 for panels, 5.3 for those threads and 2.4 for the back: 23.4 of 24 (computed). This is the smaller cause, and two more cores would end it.

**The cure: an allowance.** `Account` gets the CPU time at which it turns large, which starts at 2.5 s.

1. A read that nothing leads to, or a count of several conditions by the segments of many services, lowers it to 50 ms beyond what has been used.
2. `Task` carries what is left of it, in place of `is_large`, and the reply says whether it ran out.
3. `Lane` becomes one boolean. `MANY_ROWS`, `SCAN_WEIGHT_MIN`, `SCAN_PARTS_MIN`, `may_be_few` and `note_scanned_weight` go.

Adding peers' CPU time to the asker's account would be too late. A scan in front has 32 tasks of 2 MB on each node (`cluster/src/scatter.rs:254`), so a median day is all sent before any reply.
With the allowance, 108 scans a minute take 0.5 cores in front, against about 2.7 (computed). The price is that the median day slows on full cores, and so does an everyday count that must scan a few periods. Check `large` in the log for everyday kinds.

**The test,** in `query/src/tests/priority.rs`: with peers whose back nobody drives, a regex in one service and a grouping of errors by id miss their deadlines, while a page of a word and a count by rollups answer. Give the test's configuration an allowance of zero, so that it needs no timing.

## 2. Exact bounds collapse

**The wait is for the window's follower** (`scan/src/window/cache.rs:160`). That is **shown** in a small run with exact bounds, 40 people and no dashboards:

| queries that called a peer | | their peers' time in `other` |
|---|--:|--:|
| all | 294 | 66% |
| those that called only about the window | 58 | 82% |
| those that had nothing from the window | 70 | 2% |
| another run, with `--window-above` out of reach | | 2% at most |

It had the signs of the full-size collapse. Queries of 20 to 90 CPU-ms waited 9 to 14 s for peers. The worst were all asked in the first seconds, and ended within a second of each other.
Without the window the nodes were as overloaded: a count of one term had a p99 of 11 s in place of 16 on empty nodes, and of 12 in place of 7 later. So this wait does not make the overload. That it is also the wait of the full-size run is likely, and not shown.

**What feeds back (read).**

1. Each build gets a new account (`window/follow.rs:211`), and so is the youngest query on its node. It runs only after all older ones, and those that wait for it lend it nothing. They grow older meanwhile, and then go before the next build.
2. Only 600,000 rows are built at once (`follow.rs:178`), which is 1.9 s of a node's share. A queue that is longer than that puts the follower behind for good.
3. The newest awaited file goes first (`window/slots.rs:103`), so the oldest waiter goes last. Only its deadline bounds its wait. `cache.rs:36` says that a query never waits behind a backlog, but that limit is for each query, and the queue is for all.
4. A query that lacks more scans instead, and with over a quarter missing it drops the window's whole answer (section 3). That lengthens the queue.

The trigger is the first burst of panels, which meets an empty window. Nothing is built before queries ask, and a minute's backfill is about 150 CPU-s (computed), in a lane that ranks lower still.

**A second wait of the same kind (read, not shown).** Equal work is shared by `AggregateCache::turn`: a standing result (`query/src/standing/results.rs:161`), a timeline, or a period's totals. The worker's age is halved for its CPU time, and its waiters lend it nothing.
One that has used 0.3 s waits four times as long as the queue, which fits waits of 30 s in a queue of 8. If it turns large, all its waiters start the same work (`scan/src/aggregate/cache.rs:154`). The full-size run also lacked commit 31f51bcd, so it dropped results that were ten seconds late.

**The cure.** The follower's work is set by the rate of writes, and not by load: 2.8 cores. So give every build an age that no query has, and delete `BACKFILL_RANK`. Limit backfill to one file for every two cores, and serve awaited files oldest first.
Then have `turn` raise its worker's urgency to that of its most urgent waiter.

The waits should fall to a build's two rounds of GETs. **That may not end the collapse.** Each viewer still reads its own old edge, and 400 panels a second at 20 to 40 ms are 8 to 16 cores (guessed). If so, subtracting a period's shorter side comes next.

**The test,** in `query/src/tests/window.rs`: on one core, ten queries that are a minute old requeue themselves without end. A count over a new file, by a query that is older still, must answer from the window. For `turn`, add a worker and a waiter to the table of orders in `cpu_scheduler.rs`.

## 3. The last minute

**The window does not lack two thirds of these files. Its answer was not used at all (read).** A minute has about 1,700 flushed files of logs, and `files_in_window` counts only answers that were kept. The 134 to 197 are what a plain scan of the snapshot puts to the window.

1. A minute's histogram has buckets under ten seconds, so summaries answer none of it, and all goes to stand-ins (`scan/src/window/recent.rs:74`).
2. Those are refused whole if a quarter of the rows are left, or if merges cannot be undone, as in a stale snapshot (`recent.rs:164-170`). The query then starts again from the snapshot (`:98`).
3. Timelines take any range under two minutes (`plan/src/summaries/timelines.rs:16`). A second has 4 pages in each of about 29 sections, and the check of totals reads them again. So an edge has at most 2,300 pages, and 10,000 are most of a minute.
4. The 360 to 470 files are the merged ones that have no summary yet.
5. Timelines are read by the asker alone. At 2.5 s it turns large. The slowest were due at 57 to 60 s, and so were in the back during the burst of panels at 60 s.

**Why the stand-ins were refused is not known,** and no small run had it. My guesses, in order: the follower was behind; two homes had missed a probe, and were left alone for five seconds (`cluster/src/peers.rs:183`); the snapshot was stale.
Memory alone does not explain it. Six windows hold 66 to 74 s, and lose the oldest first (computed).

**Another way into the same fallback (read).** The last minute must begin within 63 s of now, less the query's wait. But that wait is counted from its pin (`recent.rs:54`), which is made after admission and the first turn (`query/src/engine/answering.rs:280-294`). So three seconds in a queue turn the window off for the start of the range.

**The cure.** Where files are left, ask the stand-ins again from the end of the newest of them, and read only the times before that from the snapshot. A quarter of a minute then costs a quarter of the timelines, and no unsummarized file is scanned.
That works if the oldest files are the missing ones, as after a cold start or with a full window. It also makes the 63 s needless as a test: cut any range at what is held, and delete `waited`. Count the reasons first, since a lost home leaves files of every age.

**The test:** merge and summarize a minute of flushes, in a window that holds only the newer half. A histogram by the second equals a scan, has that half in `files_in_window`, and opens no file of it. The same must hold after the query has waited five seconds for a place.

## 4. Footers

- **Lazy decoding saved parsing, and no allocations (read).** A row group makes at least 13, and keeps 9: five copied lists, a box and an `Arc` for the lazy value, its segments and its times (`format/src/data/footer_encoding.rs:16-110`, `chunk_list.rs:48-55`, `wire/src/value.rs:96`). Freeing those is the 0.7 cores of `drop`. Up to 256 keys' counts are also decoded, and dropped at once (`footer.rs:167`).
- **A scan gains nothing from laziness (read).** A home decodes the list of every row group that it names (`scan/src/opening.rs:64`).
- **A footer is now decoded two to seven times (read; nothing counts it).** A candidate used to hold its footer until it was read. Now the home lets go after the first hop, and asks the cache again for each morsel (`splits.rs:203`). So does each node that takes over a morsel.
  A large query's footers are sure of only a tenth of that cache (`footer_cache.rs:293`), which is 25 MB, or about 50 full footers (guessed). But a scan opens 170 on each home at once (`placement.rs:92`).
- **Scans open what they never read (read).** Up to 18,000 morsels are planned ahead (`driver.rs:36`, `cluster/src/scatter.rs:38`), which is tens of gigabytes. A scan is given up after about 300 MB.

Two cores are about 5,500 footers a second (computed, at 0.36 ms each). The report's 150 files for a scan are those that it *read*, and in a small run one scan opened 10,590. The same cache has the summaries' footers and the indexes' filters, which those may push out (guessed).

**The cure.**

1. Planning far ahead serves only the count of weight (`driver.rs:4`), which the allowance deletes. Keep 256 morsels queued. Open 16 files at first, and twice as many whenever the queue has run empty. A footer is then still cached when its morsels come.
2. Keep a footer's decompressed bytes, and give each row group a range of them in place of its five lists, its box and its `Arc`. Skip the keys' counts unless a merge asks. That leaves 6 allocations of 13, and no stored byte changes.

The first should at least halve the decodes, and the second take a third off each (guessed).

**The tests,** in `query/src/tests/fan_out.rs`: with a cache of 20 footers, a count over 200 files on three nodes decodes under 300. A scan whose results nobody takes opens at most 64.

## 5. Searches for traces

**The GETs are the design's (shown).** The median of 19 searches in a small run had 919, of which 680 were probes: 20 traces in each of 34 indexes. Hedging repeats about a fifth. At full size there are 750 to 800 probes, and the rest are repeats, footers and rows.
Any day may have a span of the trace, so `query/src/traces/fetch.rs:62` asks them all.

**Twelve rounds are not twelve steps.** The same searches had a median of 5 rounds and two waves. The chain is one or two waves, the probes, and the rows, with a footer before each read unless its home keeps it: 3 to 7 steps (read).
`rounds` also counts probes that were only sent late (`store/src/waits.rs:123`), so it rises with the queue for a core.

**The time is that queue.** An idle search took 644 ms, and one in the crowd takes 1.0 to 1.2 s. Its 230 ms and its 1,300 GETs rank it at 425 ms (`scan/src/cpu_scheduler.rs:150`), so it must be four times as old as a panel to go before it (read). `services-p95` has the same rank, and its slowest wait over 80% of their time for a core.

**The cure.** Once scans have left the front, raise `EVERYDAY_RANK_MAX` from 2 to 4, so that all queries under 512 ms go by age. The p99 should fall from 3.9 s to about 1.5, at some cost to the panels' median (guessed). The test is one more line in that file's table of orders.

**That does not reach 500 ms,** and I found no cure that deletes. Merging the spans' indexes of finished days by the week would leave about 250 probes, which saves 40% of the GETs and 90 ms of CPU (computed), and no step. [It was rejected](trace-search.md#not-built) because expiry and purges go by the day. Try it last.

## Wrong guesses

- I took the `other` wait for viewers of one standing result. The small run had no dashboards, and had the wait all the same.
- I suspected that a renewed snapshot loses the history by which merges are undone. It keeps it.
- I meant to charge peers' CPU time to the asker. That would also send the dearest pages to the back, and they set the main number.
