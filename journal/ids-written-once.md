# Writing each id once

**The problem.** At 1.9M records a second the registrars uploaded 258 to 403 MB/s, and the figure was still growing ([real-machines.md](real-machines.md)).
One record in 200 is up to an hour late. A merge rewrites all that lies between the first and the last id of its inputs, so those few made every merge rewrite a whole level.

## Options

| option | writes of each id | |
|---|--:|---|
| Levels alone, as in release 0.3 | 3.0 in the first two minutes, and 4.3 in the next two (measured) | |
| A tree of their own for late ids | 3.4 (computed) | Successive memtables still overlap, and so do the levels |
| Archive only up to a cut that trails the clock by ten seconds | 1.2 (computed) | A version is archived only once all its ids are, so a takeover would replay 26 s. It needs a clock, and a new kind of segment. Not built |
| **Lanes** | **1.02, and then 1.06** (measured) | Taken |

A memtable's *bulk* is found from its own ids: the middle half of their times, and as far again on either side. So no clock is involved, and an ordered backlog gains too.
Bulks overlap each other, and segments of one level may not. But nothing says how deep a level is. Level 32 would be full at 10³⁴ ids, so no release ever merges it, and release 0.3 reads,
folds and expires it like any other. Eight such levels take turns. No stored format changed, and no feature level is needed.

Two more rules came with it.

- **Small segments of level 0 are merged with each other** until they are a sixteenth of what they overlap in level 1. Otherwise each 20,000 late ids would rewrite the four million of the last hour,
  which is 0.8 more writes of every id (computed; not timed alone).
- **A recovery puts large segments that overlap into lanes.** It lists segments from their footers, which do not tell their level. In ordinary levels, a month of overlapping bulks would all have been due for merging at once.

## Measured

One shard of eight, by itself: an index of 512 MiB over a bucket in memory, with 237,500 ids of records a second for four simulated minutes. Their delays are uniform up to the *spread*, and one in 200 is up to an hour late.
An id takes 18.0 bytes at rest. Each row is one run of an unoptimized build on a busy machine.

| spread | | bytes uploaded for each id: minutes 1 and 2; 3 and 4 | PUTs | objects left | GETs for one late id, with an empty cache |
|---|---|--:|--:|--:|--:|
| 1 s | levels | 53.5; 78.2 | 213 | 58 | 3.7 |
| 1 s | **lanes** | **18.4; 19.1** | 135 | 61 | 4.8 |
| 10 s | levels | 54.8; 90.1 | 236 | 58 | 3.8 |
| 10 s | **lanes** | **18.3; 19.0** | 135 | 61 | 9.2 |

So 403 MB/s should become about 100 (computed). That has not been seen on a cluster, nor for an hour, nor for the ids of blocks.

## What it costs

- **A late id meets a segment in each lane that covers its time.** With an empty cache that was one more GET in two lanes, and five more in the four lanes that a spread of ten seconds takes.
  The segments are read at once, so it costs requests and not rounds. Cached filters avoid both.
- **A segment is as large as its memtable made it.** A memtable holds several kinds and families, so a real store may have up to four times the objects (computed), which sweeps and recoveries must list. Bulks under 32,768 ids are merged as before.
- With more overlap than eight lanes take, or times in no order, ids are merged in levels as before.
- Release 0.3's `stratum recover` does not know of lanes. It gives right answers, but leaves much to merge.

## Wrong guesses

- We expected to need a new kind of tree, behind a feature level.
- The recovery was overlooked at first, and found by reading who else sets a segment's level.
