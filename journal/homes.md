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
