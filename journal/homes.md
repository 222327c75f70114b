# Homes keep footers and open their files

Figures are **(m)** measured, **(c)** computed or **(g)** guessed.

**The problem.** [At full size](where-the-time-goes.md), moving bytes took 5.9 to 6.7 of 24 cores, and parsing data files' footers 1.9 to 2.2 (m).
The [local tier](local-tier.md) copied every generation of every object, at 552 MB a second with nobody asking, though the slowest queries are of the month, which it never held.
And the node that was asked parsed every footer, 400 to 2,500 for a slow page of rows, at 0.85 ms each. A peer then fetched and parsed the same footer again to read its morsel.

**The roofline.** A footer need be fetched once and parsed on one node. A day has about 10 million row groups, whose stored footers take 0.5 GB on each of six nodes (c).
With those in memory, opening 2,500 files takes no GET, and 2,500 × 0.36 ms / 24 cores = 38 ms (c), where it took five rounds and 2.1 CPU-seconds of one node.

## No tier

A prototype took 7.2 cores of 12 without the tier and 8.1 with it, and people's medians were no better with it (m). It costs rounds, though: without it or any disk cache, rows took 6.8 in place of 5.3, and ids 4.8 in place of 2.9 (m). Kept footers are to win one of those back.

| where the day's footers are kept | |
|---|---|
| In the cache of ranges | A busy node overwrites that in two minutes (c), and any one footer is seldom asked for twice |
| In a second cache, on disk | It would hold a week. But a hit costs as much CPU as a GET ([cache.md](cache.md)), and it needs 256 more files and 24 MB of buffers |
| **In a map in memory, chosen by age** | Chosen. It has 4% of a query node's memory, of which half came from the cache of ranges and half from the window. At 8 GiB that is 328 MB, or about 14 hours at full size (c) |

Only that one was built. Flushed files are left out, since they last seconds.
Every node now opens new derived objects of up to 16 parts ahead, where only their home did, because whichever node is asked reads those itself.

**What it costs.** Nothing puts back a file that the bucket has lost. The rows of the newest files, and the blocks of the newest summaries, take a round of GETs that the tier saved.

## Files go to their homes

| | hops in a wave | |
|---|--:|---|
| The asking node opens every file, as in 0.3 | 1 | It parses alone, and finds a warm footer for one file in six. The peer that reads a morsel fetches the footer again |
| It gets each stored footer from the home | 1 or 2 | That saves the GET, and none of the parsing |
| A home opens, prunes and reads in one task | 1 | The first plan. But no home knows which of its row groups are among the most promising of all, so each finds a whole page: up to six times the rows (c). And a huge file cannot be divided before somebody has its footer |
| **A home opens and prunes, and names the row groups. Their morsels then go there** | 2 | Chosen. A hop is about a millisecond (g), against 55 for a round of GETs |

Only the last was built. It keeps one scheduler of morsels, with its retries and its stealing, and the waves plan as they do on one node.
Each row group comes back with the bytes that each step would fetch, which is all that planning needs of a footer. Opening changes nothing, so a home that fails or is 750 ms late costs only that its files are opened again.

| 60 files, one peer (m; `query/src/tests/fan_out.rs`) | 0.3 | now |
|---|---|---|
| a count's GETs, beyond those of one node | one for each file that the peer read | none |
| the asking node's footers | all | its own |

On three nodes a page of rows also reads the same files as on one, with the same GETs (m). What this gains at full size was not measured alone.

With 60 services on three nodes, one binary ran with homes and with `--fan-out-above 1TiB`, once each (m). Each kind had 15 to 66 queries, and no answer was wrong.
The build was barely optimized and the machine was full, so the counts mean more than the times. Footers there have 3 to 5 kB, so there is little parsing to save.

| without homes, with them | rounds | GETs | MB | CPU ms | p50 ms |
|---|--:|--:|--:|--:|--:|
| `filter-newest` | 2.5, 1.8 | 41, 21 | 5.2, 2.1 | 96, 108 | 173, 166 |
| `filter-slowest` | 1.5, 1.2 | 25, 11 | 1.7, 0.5 | 36, 43 | 157, 131 |
| `term-newest` | 2.1, 1.8 | 40, 28 | 5.9, 2.9 | 86, 95 | 193, 170 |
| `term-slowest` | 1.8, 1.2 | 25, 10 | 3.1, 1.1 | 51, 75 | 160, 192 |
| `trace-search` | 4.0, 3.8 | 836, 794 | 25.6, 23.7 | 131, 142 | **335, 487** |
| `trace-old` | 2.7, 2.6 | 54, 52 | 1.2, 1.2 | 10, 11 | 127, 136 |
| `id-search` | 3.0, 3.1 | 102, 101 | 5.4, 5.3 | 33, 37 | 222, 227 |

Pages take about half the bytes, since a range is cached on one node for all: 63% came from caches, against 47%. **At this size they take 10 to 50% more CPU, and no wait is clearly shorter.**
I had guessed that traces would save a round, and they saved next to none. So a later build asked only for traces, both ways at the same time, with about 150 searches each (m).
Those took 3.4 and 3.0 rounds, and their p50 was 234 and 226 ms, so the gap above did not recur. But their p99 was **748 and 1,008 ms**, and that of an old trace 253 and 324. The slowest waited mostly for peers.

- **A huge file.** A home takes 8 tasks of 2 MB for each core, and other nodes take the rest. A stolen morsel costs a round for its footer, in which four cores would have read 36 MB (c), so stealing sooner would gain little.
- **`--fan-out-above` counts files' sizes,** since the choice now comes before any footer is known. So a small store still asks nobody.
- **A small query's task is no longer refused for want of cores.** It comes for the home's footers and cached ranges, and elsewhere it would take a round more.
- **Look-ups and traces go to homes too.** They used to stay, since a peer only added a hop. Now it has the footer. Spans travel as the columns that they are rebuilt from.
- **A join's files are opened by the asking node,** which alone has its keys. Their morsels still go home.

**What it costs.** The asking node no longer caches its peers' partial aggregates, so a repeated scan makes calls where it made none.
Each task of a wave has only the bar that it was sent, so a wave that is read whole may decode more rows than on one node. And nearly every query now meets a paused node, for about 470 ms, until a probe has failed.

The slow-query log's `rounds` now goes on through peers. Otherwise moving GETs to them would have looked like a gain. So its figures are higher than those of 0.3 for the same work.

## Lazy footers

A row group's list of chunks is decoded when it is first used. In the prototype that took a full file's footer from 849 to 363 µs (m), with no check of the list.
Here a malformed list gives every column a chunk that fails its checksum, so it is damage and never a row group of NULLs. Merges, `verify` and the writers still check all lists at once.
It gains only for row groups that are ruled out by their service or time, since a home decodes the list of each that it names.

## A cheaper GET

A GET's body was copied into one buffer, each extent out of that, and later to the cache's disk. In the profile, `malloc` and page faults were 0.75 of the store's 2.0 cores, and the cache of ranges 0.34 (m).

| | |
|---|---|
| One pooled buffer for a body, and a cache of ranges | Not built. A range is seldom asked for twice with the same bounds, so the cache would need an index of extents as well, and would hold the gaps |
| **Cut the body into its extents as it arrives** | Chosen. One copy in place of two, none of the gaps, and no allocation of the whole reply's size. A read also waits once for each GET, and no longer once for each extent |
| No task for each GET | Not built. The task is what runs a GET on the threads for transfers, and lets its readers share it. All of tokio is 0.9 cores (m), of which these tasks are a part |
| Write to the disk only what is read twice | The second run of a query on a small node would then miss, where it hits today |
| **Limit the disk's turnover** | Chosen. It takes a quarter of the cache at once, and then its size in half an hour: 6 MB a second, where a busy node reads 100 to 300 (c). What is beyond that stays in memory only |

Neither was timed alone.
