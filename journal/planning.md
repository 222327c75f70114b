# Planning that costs what is read

**The problem.** Every query walked the catalog's entries in its range. The newest 300 rows of a month collected and sorted 841,000 of them, 360 ms of CPU, to make two GETs.
A count tested 34,000 files to open 200. A search for any attribute walked them all once more, to learn whether one has a list under that name, and SQL did so again for its estimate.

**The roofline.** A query needs the files that it opens, and three facts about the rest: their times, their rows and their nested keys. A walk costs a cache miss or three for each entry, since
an entry, its times and its services' names lie apart.

## Options

Only the last was built. The others were judged by counting.

| option | a month, for the newest rows | why not |
|---|--:|---|
| Keep each entry's end and its services' prefixes in the tree's own nodes | about 8 ms | Still linear, and 45 MB more on every node |
| Further trees, by end and by service | microseconds | Twice the catalog's memory, and every commit pays, on nodes that never query too |
| A sorted vector for each hour, copied on write | 0.1 ms | With compaction stopped, 200,000 flushed files share a few hours, and each version would copy them |
| **Partitions that are built when first asked for** | 0.1 ms, once built | Chosen |

## The design

The tree of entries now has the *stage* first in its key: uncovered, covered, or summarized. So the few files that every count must read are found without passing the others.

A *partition* is the data files of one stage and class of width that start in the same 73 minutes (`catalog/src/state/partition.rs`). The tree keeps only a counter and an empty cell for it, and
a commit replaces the cell. The first query that needs it fills in the files, their hull, their rows and their nested keys; the first that names a service also sorts them by service.
Snapshots share the cells that no commit has touched, so the past is built once for each node, and the newest partition once for each version.

- A count rules out the summarized partitions between its edges, whole.
- The first rows take files from partitions in the order of their promise, and list one only when its turn comes (`scan/src/waves/unopened.rs`).
- A service's files are found by a binary search, with a running maximum of the ranges' ends.

**What it costs.** Eight bytes for each file of a partition that was asked for, and eight more if a service was. The first query of a month on a fresh node still walks the month, once.
A partial answer's `rows_left` is a looser upper bound, since a partition that was never listed counts whole.

## The index is asked last

A search for a field in any service began with two rounds of reads in every day's index, to learn which services have the attribute. That was before anything else, and mostly for nothing, since summaries and the window
answer. Now the window is asked at once, and the index only about the times for which covered files are still to be read (`scan/src/pruner/indexed.rs`).

An id is looked up a day at a time, so its rows are read while the slowest of 35 indexes has yet to answer.

## What was measured

I did not time this change by itself: the shared store was not ready before it landed. In the first profile after it, on a fifth of the services with 148,000 data files, the newest rows of a month judged 105 to 296 files.

**A wrong guess.** `TimeRanges::overlaps` was still 9.5% of the nodes' CPU then, and I had taken all of it for planning. The symbols beside it point to the task that opens new objects, which listed every part of today's
indexes and summaries twenty times a second.
