# What a write costs

**The problem.** Kestrel's 1.9M records a second must fit in 64 cores beside the queries, so the aim is 150,000 records per
CPU-second, compaction and indexing included. It was about 80,000, and the profile was flat: decoding 16%, flushing 30%,
merging 49%. In the benchmark a row is flushed, merged, and merged again, so whatever a write of it costs is paid three times.

## The attempts

Measured on one thread, outside the server: 1.6M Kestrel records are decoded (without gzip), flushed 70,000 at a time, merged
with an index and a rollup, and merged again. Nanoseconds of CPU a record, the better of two runs. The machine was busy, and
runs of one build differ by about 5%. Each row includes those above it.

| | decode | flush | first merge | second merge | bytes in memory |
|---|---|---|---|---|---|
| before | 703 | 2,232 | 3,041 | 2,125 | 471 |
| 1. our own pages | 714 | 1,626 | 2,361 | 1,344 | 471 |
| 2. tokens as bits; keys once for a value that repeats | 712 | 1,546 | 2,152 | 1,178 | 471 |
| 3. equal labels share a cell; a service is looked up once for its run; zstd 1 in the first merge | 802 | 1,526 | 1,941 | 1,188 | 431 |
| 4. a resource's pairs are held once; empty columns are not held; rows are fetched ahead | 742 | 1,287 | 1,943 | 1,143 | 305 |

**Our own pages** gave most. Before, each text was copied into an Arrow array, and then hashed and copied again by Parquet's
column writer, which also made two zstd contexts for each chunk. Now it goes from the rows into the bytes of its page, and a
cell that was met lately finds its dictionary code without its text being read. The price is that we own three small encoders,
which the `parquet` crate keeps private. It still writes the page headers, the page indexes and the footer. Its stock reader
checks our pages in the tests. DuckDB found the same 1.6M rows, statistics and sizes of bloom filters in files written both ways.

## What failed

- **The new tokeniser was at first slower**: the first merge went from 2,361 to 2,579. `is_token_byte` is in another crate, and
  was called for every byte until it was marked `#[inline]`.
- **Sharing cells only moves time**: with it, decoding took 742 and flushing 1,287; without, 677 and 1,335. It stays because it
  saves 40 bytes a record. The guess was that flushing waits for texts. It waits for memory everywhere, and only holding less helped.
- **Negative zstd levels for flushed files.** Level -1 saved 150 ns and made them 18% larger; -3 saved 220 ns for 23%.
  Queries read those files, so they stay at 1.
- **Level 3 buys nothing on generated records**: 33.31 bytes against 33.25 at level 1, for 90 ns more. Later merges keep it, on the
  unmeasured guess that real text gains.

Not tried: one rewrite fewer, since dense data is already down to two merges ([compaction.md](compaction.md)); and leaving the word
filters out of first merges, which are 1.5% of the CPU.

## Smaller pages

A query that wants one row decompresses its whole page. Bytes a row after merging, by the rows in a page:

| | 4,096 | 2,048 | 1,024 |
|---|---|---|---|
| logs | **30.7** | 31.8 | 32.5 |
| spans | 43.2 | 43.7 | **44.4** |

Spans take the small pages, for 2.7% more bytes. What that saves queries was not measured by itself.
20M records over 14 days take 43.7 bytes each, with indexes and rollups; before all of this, 43.8.

## The result

`stratum-lab bench --preset ingest --records 1M --duration 45s`: 400,000 gzipped records a second into two nodes. The builds took
turns, on a machine with a load average of 40 to 80 from other work, on these cores too. Spans still had their large pages.

| | records per CPU-second | ack p99, ms |
|---|---|---|
| before | 84,800; 75,400; 84,100 | 1,177; 1,514; 1,195 |
| after | 113,600 (under `perf`); 123,800; 126,500 | 1,035; 1,117; 976 |

An earlier pair, at a lower priority, gave 78,800 and 131,500, the latter with an ack p99 of 1,575 ms.

**That is half as much again, and about 20% short of the aim**: 8.2 µs a record, not 6.7. At this rate Kestrel's writes take 16
cores (computed). What is left is flatter still: zstd is 17%, the kernel 6%, gunzip 5%, and no function of ours is over 3.5%.
The rest would have to come from writing a row fewer times, which queries pay for in files.

With `--preset dashboards --duration 70s --records 3M`, once each, queries made as many requests (57,200 before, 55,100 after) and
every kind's median was a little lower. The worst p99 went from 3.4 to 1.4 s, but the other kinds' from 0.8 to 1.1 s. Two runs of the
old build differed by more than that, and the new one had other changes to queries, so this shows no effect either way.

## The code that lost

- Pages by Parquet's own column writer, the row "before": c3355f5, "Start the hostile tests' engine from the fixture's settings".
  Attempt 1 is e1b6cfe, attempt 2 is 1211f50, and 3 and 4 are 1046804.
- The zstd levels and page sizes were changed constants, and were never committed.
