# The query engine

**The problem.** Queries are SQL with joins and windows, which nobody should write twice. But their wait is round trips to the
bucket, and a general engine's scan is built for disks.

## What the prototype measured

Its code is in commit 8ffcbfd, under `spikes/engine`. GET latency was 30 ms at p50 and 150 ms at p99.

| | result |
|---|---|
| DataFusion's own Parquet scan | one read in flight for each partition, and 3 to 26 round trips a file: 20,000 ranges took 53.6 s |
| the same reads, 1,024 in flight | 1.7 s |
| planning | 1-3.5 ms, but 20-48 ms with 20,000 files in the plan |
| `ORDER BY time DESC LIMIT 100` with a rare filter | opened all 500 files |
| `attributes['k']` from a map, and from its own column | 10.3 MB and 206 kB |
| rewriting that to the column by an adapter | silently NULL above a window function |
| hedging at p95 | three dependent rounds of 20 GETs: p99 from 583 to 423 ms; a CPU-bound bulk read: from 1.9 to 2.9 s |
| datafusion-distributed | 3.8 times as fast on 4 workers; 9 ms extra for a group-by, and 36 ms on 32 |
| Ballista | 68 ms against 19 ms, and no answer a minute after an executor died |

datafusion-distributed as shipped returned 6M of 8M rows when a worker panicked, and 8M rows in place of 8,000 when the stock
leaf's row selection was sent to a worker. Both need a leaf of our own. In the end we did without it: [fan-out.md](fan-out.md).

## What was chosen

**DataFusion down to the tables, and our own scan below.** After DataFusion has optimised a plan, each table and the filters and
projections above it are folded into one step over the stored columns. Files never enter the plan.

- **`attributes['k']` is rewritten only inside that step**, where the column is known to be the table's own. Anywhere else the scan
  returns the whole map, with the promoted keys merged back. That is slower and cannot be wrong.
- **Filters are DataFusion's own expressions**, evaluated one at a time on what the last one left, and once for each distinct value
  where the column has a dictionary. Our own code only decides what cannot match. A second evaluator would be faster for a few
  shapes, and a second place to get NULL wrong.
- **Chunks are decoded by field, not by Parquet's push decoder**, which wants the footer that we avoid reading (see
  [file-layout.md](file-layout.md)).
- **The scan is one partition** that spreads its own work over the cores. Partitions that shared a queue would return no rows if an
  operator ran its input twice.

## How it is checked

`pruned_answers_equal_full_scans` builds the same random records into our files and into a plain DataFusion table in memory, and
compares 2,400 random queries. Its first failure was on the plain side: DataFusion 55 sorts wrongly after
`WHERE status = 'ERROR' GROUP BY ROLLUP (service, status)`, taking `status` for a constant though the rollup adds NULLs. Our scan
declares no constants, so it is spared.

**A wrong guess: that so many random queries leave nothing to miss.** 42 bugs were planted by hand in the server, one at a time, and
19 passed their crates' own tests (the end-to-end tests were not run on them). Random records seldom hit the one case in which a
shortcut must not apply, such as text that only looks like an id, or a row of an outer join with no partner. Commit c35d043 tests those
by hand, and catches 15 of the 19. The other four are in no unit test: a refusal while the catalog is backlogged, the halving of a batch
that cannot be encoded, a request that joins a batch as it closes, and a merge's count of its own rows. The planted bugs were never committed.

## Sharing a node

**Memory.** At the baseline 158 of 4,685 queries were refused under 200 engineers, and small ones among them. Scans read ahead from the same
pool that aggregations and answers need, and take whatever is free. Read-ahead now has a pool of its own.

**Cores.** Decoding runs in turns of one row group, and queries that have used little go first. The first ranking demoted a query after
150 ms of wall time in its turns. That caught trace searches in a burst of dashboards: their p99 was 1.9 s while every other panel had
0.5 s. Now the step is 400 ms, and a scan is also ranked by the rows that it has asked for, so it falls behind before it has used any.

**Hedging.** A GET that has waited longer than 95.5% of recent ones is sent again, within a budget of 5%. The threshold follows the
bucket, so a slow bucket gets no more load than a fast one.

**Joins on `trace_id`.** Among 16 heavy users, 3 or 4 joins in 47 were refused for memory, and so was the odd query beside them. Now the
small side's traces are found first, and filter the large side through the index, or as bytes before anything is decoded. None was refused
in the next run, and the median join went from 1,124 to 601 ms (200M records, one run each).

## The code that lost

- DataFusion's own scan, the adapter, datafusion-distributed and Ballista: `spikes/engine` in 8ffcbfd.
- One pool for read-ahead and all else, and no hedging: commit 1f0fa11.
- Demotion after 150 ms, and joins without a runtime filter: 1b36b2f, "Index ids, roll up counts, and remember partial aggregates".
