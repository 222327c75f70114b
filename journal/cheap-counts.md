# Counts that cost what they read

**The problem.** A count of one term over 29 days took 430 to 1,590 CPU-ms when asked alone, and every service's p95 over a day took 880. The crowd leaves a query about 100.

**The roofline.** A term's month is 30 footers and about 3 MB of blocks. At 3 to 5 ns a cell that is 25 ms. A day's durations by service are some tens of millions of cells, so 200 ms the
first time, and a few milliseconds for whoever can share that. Cold, either takes two rounds of GETs: footers, then blocks.

All figures are from `stratum-past --scale 0.2` (599 services, two nodes of three cores) with `--engineers 8 --think 500ms --dashboards 0`, the counting kinds, and `--flag slow-query=1ms`. They are **single runs** on a machine that was
compiling, so CPU, GETs and bytes say more than waits do. The earlier binary was fully optimised; the later had `api`, `query`, `sql` and `catalog` at `opt-level = 1`.

## Where the time went

| cause | how it showed |
|---|---|
| Each tile walked its day's 4,096 summaries up to three times: to see that there were any, to make its cache key, and to look for outdated tokens | Reading the code. `TimeRanges::overlaps` had 8.5% of the profile, much of it from other walks |
| A tile's key listed all those summaries, so any merge was a miss, and 4,096 of them turned the cache off | Past days never came from the cache |
| Every label's every period was judged twice, in a table of 16 bytes a cell, also for services that the query did not name | `TermCounts::add`, `Block::decode`, `passing_rows` and `judge_terms` had 1,794 samples of 70,763 |
| A percentile's state was a hash table of floats, made from a segment's buckets and merged again and again | `Shapes::add`, `merge_batch` and `rounded` had 2,089 samples, for 68 queries |
| Those states passed 4 MiB, so the statement needed a process of its own | 582 ms of the node's CPU, but a p50 of 1,987 ms |
| Each of a rollup's cells was a row for DataFusion | Up to 317,000 of them for one chart |
| Each block queued for a core by itself | |

## What was changed

**Terms.** A block's columns are unpacked only if one of its keys is wanted, and are added straight into a list for each label and term. A label is judged once for all its periods, which settles any search for one term, and
period by period only otherwise. Verdicts are remembered, since most labels are alike. Services that the query rules out are dropped as their labels are first met.

**Caches keyed by what is read.** Nothing is kept under a time of asking, so nothing can be stale, and a purge has one cache to empty.

| what is kept | under | it survives |
|---|---|---|
| a tile's terms; a tile's shapes | the few parts at their positions | everything but a change to those parts |
| a segment's sums | its object, its place and the ticks wanted | bounds that move, and late rows, which come in other objects |
| what a rollup has of one tile | the object, and the tile cut to its blocks | the same |

Terms have since been [cached by object](counts-by-object.md) too. Equal tiles that are asked at once are counted once. I did not build the other design, a merged answer that is topped up from the change feed. It has five ways to be wrong (expiry, a slower snapshot, partial states and more), and once the
newest files are in memory it would save only the ends of a range.

**Rounds.** A segment of up to 256 KiB is fetched whole beside its header. Where terms could only narrow what is put to shapes, the footers of both are opened together, and terms are skipped if the segments have under 2 MiB.
By the code, a filter in a small service went from six dependent rounds to two, and in a large one to five. Rounds are not measured.

**Percentiles.** Whole numbers are counted by the buckets that summaries use, in an array once they are many, and a bucket is found by a table of a number's first eight bits. A state is varints, about 3 bytes a bucket for 16.
The values are as they were. SQL now tells the scan which ranks it will read, if its groups are the scan's own. The node merges the states and keeps only those values, so the statement stays in a shared worker.

**Rollups.** Cells are added up over all that the request does not read, before they become states.

## What each gained

Each row is a kind of query that only the named changes touch, but for one thing: the later binary also plans data files lazily and reads the lease beside the query. So the waits overstate these changes, and the CPU somewhat.
The first four rows are of queries that read no data file.

| queries | change | number, before and after | mean CPU ms | p50 ms |
|---|---|--:|--:|--:|
| a term in all services | terms, and their cache | 29, 47 | 39.5 → 12.2 | 193 → 112 |
| counts in a named service | those, segments' cache, rounds | 71, 109 | 50.2 → 17.7 | 246 → 125 |
| percentiles in a named service | those, and percentiles | 8, 10 | 27.0 → 18.0 | 229 → 164 |
| rollups of all services | rollups | 13, 24 | 52.4 → 10.7 | 224 → 77 |
| every service's p95, with its newest rows | percentiles, tiles' cache | 26, 32 | 582 → 168 (median 576 → 53) | 1,987 → 150 |

The cost: small segments are read whole even if a filter needs little of them, and a lost rollup or summary whose counts are cached is not missed until another question needs it.

**Not measured:** full size; `dense`, whose compaction did not finish on the busy machine; a change that spares the copying of segments' labels, which came after these runs.

## The old edge of exact bounds

With exact bounds, a term in all services took a mean of 595 CPU-ms, against 172 with round ones. The difference is the ten seconds that the start cuts through. Wide logs repeat too little for most row groups of so short a file to have
a column of templates, so their bodies are decompressed. At full size that is about 2 CPU-seconds (computed), where the crowd leaves 0.1.

| option | |
|---|---|
| Cache the edge's rows | The benchmark's edges stand still, and real ones move. It would flatter the benchmark alone |
| Scan the shorter side of the period, and subtract | Only services with several row groups in ten seconds gain. With the generator's skew that is about a quarter (computed). Not built |
| **Count the whole period first** (`scan/src/aggregate/edges.rs`) | Built. A service with no match is skipped, and one in which every row passes is not tested. It costs two rounds, so it is done only above 300,000 rows a period |
| Counts of terms by the second | The one that could come near the target: under a second is left to scan, in the services that have the term in that second. It needs a fifth resolution, periods of more than 16 bits, and a way to drop them after a day. Not built |

With three people who ask only for terms, once each way, these are the searches of all services that read a data file. The two binaries were a few commits apart besides, and the machine was badly overloaded.

| | queries | CPU ms: mean, median, most | MB | GETs |
|---|--:|--:|--:|--:|
| before | 40 | 270, 163, 1,478 | 36.0 | 173 |
| narrowed | 70 | 233, 90, 1,535 | 24.3 | 144 |

So the usual edge seems a third cheaper, which is near the noise of such runs. **The worst is unchanged**, since a common word is in every busy service, and the target for exact bounds is missed.

### Later: caching which rows match

The viewers of one dashboard ask the same thing, with bounds a few seconds apart. Which rows of a row group match does not depend on the bound. So the whole ten seconds around it are searched once, and the matching rows are cached
(since replaced by [match lists](exact-edges.md)). Any bound in those ten seconds then reads only their times, so it works for edges that move.

With `--bounds exact --engineers 30 --dashboards 40` and four counting kinds, once each way, a term's chart in all services went from 150 CPU-ms to 119, and a term by service stayed at 117. The p99 went from 1,085 ms to 477, but the binaries
differed in other ways too, and one run's p99 says little. **A first asker's edge is unchanged:** 320 CPU-ms, 24 MB and 284 row groups, at a fifth of the services.

Counts by the second were worked out, and not built. They would gain five or six times on the benchmark's files, which are a second long. But in a real layout a quiet service's row group spans minutes, and each of some 2,900 of them must be
read however short the edge is. That leaves a gain of about 1.5, for 2 µs a record in the writer (all computed).

## Wrong guesses

- I expected decoding to dominate. Once the walks were gone, all of `summary`'s reading code had under 2% of the profile, and the rest was rows.
- I meant to decide regexes on the templates that are stored today. A template is normalized text: colour codes vanish from it without a trace, and `K` (the Kelvin sign) becomes `k`. So it can say neither yes nor no for sure until
  the writer marks the templates of bodies that normalizing changed. [That came later](regexes-on-templates.md).
