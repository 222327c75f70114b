# Summaries sooner

**The problem.** At the true rate a row waited 29 s for its summary, and each second of that is 1.9M rows which query nodes must hold or scan.

| step, at the true rate | s | could be |
|---|--:|---|
| until its first merge is in the catalog | 6 | 3, with first merges of half the size and twice the indexes |
| for other first merges, whose oldest waited 20 s | 10 | any. Halving it costs 19% of a summary's CPU and 31% of its bytes, until it is merged |
| the job: 2.5M logs on one core | 12 | a quarter, on four |

The last two are computed. The third is the only one that is free to shorten, since compactors have half as many cores again as they use.

## Options

| | |
|---|---|
| Narrower ranges of services, and so smaller jobs | Four times the files for a search that names no service, and four times the summaries for every count. Not built |
| The job's several summaries side by side | Four times the summaries. Not built |
| One large first merge on eight threads that also summarizes | It saves decoding once, 4% of the compactor's time. But flushed files would live twice as long. Not built |
| **Several threads make drafts, which are written as one summary** | Built: `summary/src/builder/pieces.rs` |

A job used to read its files one after another, so it held every service's rows until the end. Now each thread takes the row groups of all the files in the order of their services, and keeps only a draft of a service that it has passed.
With an allowance of 384 bytes a row in place of 128, where the compactor has room, a job makes one summary where it made two. So halving the wait left a count no more objects to open.

The wait falls from 20 s to 10 as the live rows without a summary grow from 1.5M to 3M. A small store and a bulk load gain nothing from a short one.

## Measured

`stratum-past --scale 0.2 --slowdown 1.5 --lead-in 35s --warm-up 10s --duration 25s --prepare`, on eight cores of a busy machine, once each. The wait then reached 10 s at 2M rows.

| | merged after | summarized after | files | derived objects | bytes a record | µs a record |
|---|--:|--:|--:|--:|--:|--:|
| before | 4.6 s | 21.7 s | 197 | 54 | 72.6 | 22.7 |
| after | 4.8 s | **15.1 s** | 176 | 48 | 74.6 | 23.8 |

The threads and the wait were not timed apart in a cluster. In the policy's simulation of the true rate, which has no threads, the wait alone took nine rows in ten from 26 s after their first merge to 14.

## Late rows

A first merge puts rows that are far from its middle into a file of their own. Where rows are dense, far is now 2 s and not 10, so that a handful of rows do not make each file overlap the ten seconds before it.
Those files are summarized with the same wait. In the simulation a query of the last hour meets 36 of them, in nine cases of ten. **Two ways to make them fewer failed,** and neither was committed:

| 1.5M rows a second, simulated | late files | rewrites | once settled: files for 15 minutes; for a trace |
|---|--:|--:|--:|
| **as it is: 16 files of a level merge** | 36 | 3.63 | 2; 8 |
| files that are sparse for their services get a pool of their own, where 4 merge | 20 | 3.75 | 7; 23 |
| they stay in their pool, and 4 merge | 41 | 3.63 | 2; 8 |

The first never joins them to their hour, so every old query pays for what the newest gain. At 40,000 rows a second it also made 5.7 rewrites in place of 4.0. The second helped only at 320,000 a second: 14 against 24.

## The queries of 25 files

The simulation once failed with 25 files for a query, and its sampling was then changed. The worst queries were now printed. They are of the busiest services, and all but two or three of their files have 100 to 260 MB of that service alone:
15 minutes of the busiest are 4 GB. So no policy could make them fewer. The simulation now also draws queries by their rows, leaves such files out, and bounds the 99th percentile of the others, which is 3 at the true rate.
