# Which files to merge

## The problem
Every incident query reads the newest minutes, with about 100 GETs to spend at 1 to 3 a file. Three ingesters make six
files a second for each signal, so files must merge within seconds. But a rewrite costs about 2 µs a row, out of 6.7 µs for
everything, so dense data can be rewritten only about twice. The same policy has to serve a laptop, 500 ingesters, and two weeks
of history in any order.

## The options
The first two were ruled out by arithmetic, not built.

- **Fixed windows** (seconds, then five minutes, then an hour). Thin data needs more levels and dense data cannot afford them.
  "The window has closed" means nothing for history, and a 3 s first merge leaves 100 files in an open window.
- **Size tiers alone.** Late rows reach the size of a fresh live file and then merge with it, so large files grow hours wide.
- **Size tiers inside windows that follow the density.** Chosen. Because the full size is fixed, the same tiers rewrite thin data
  often and dense data twice, with no setting. A window settles when files stop coming to it, which works for history as it
  does for the present. `crates/compact/src/policy/mod.rs` has the rules.

Entries say which times a file has, but not where most of its rows are. So the first merge samples the time column,
and splits off whatever lies far from the middle 80%. That needs no clock, so it also works on history and after an outage.

## A dense hour lies by service
At first a dense pool was five minutes, and a full file never merged again. So at 1.5M rows a second any service was in 2,100 to 4,600 files a day, and
a quiet one's day took 2,800 to 4,000 GETs and a gigabyte of footers. Rows that were hours late made files hours wide, each with every service: a trace lay in 61.

| | a quiet service's day | rewrites at the full rate |
|---|---|--:|
| Cut only the footers by service | As many files, and so at least 4,200 GETs, however small each is. Ruled out by that arithmetic, and not built | 2.1 |
| One merge of the hour, from files of 20 seconds | 24 files. But that is 180 inputs of 1.4 MB, 3 GB of row groups in memory, and 140,000 files while the hour is open. Not built | 3 |
| **Levels, 16 files at a time, each cut into narrower ranges of services** | 15 files in six simulated hours, late rows included. A trace of four services may lie in 27 | 3.6 |

Ranges must agree from one merge to the next, or each output overlaps its neighbours. They are not stored: names are divided as in a binary trie, so only the depth
depends on the data (`policy/ranges.rs`). Late rows need no rule of their own. Their pool is six hours wide, and is divided by service like any other.

- **Merging did not end,** again, in the random simulation: files were cut at a boundary, and the pieces then merged with neighbours across it.
  A file with 12 merges behind it is now cut no more.
- **A compactor of 160 MiB left a service in ten files.** It can merge only two at a time, and neighbours by service were too unlike in size to be worth it.
- Leaving a busy service's files alone from 32 MB, not 96, saves 0.3 rewrites and nearly doubles the files. It was a changed constant.

## Late rows into past days
A first merge made a file, an index and a rollup for each day that it had a row of, so a row a second into each past day tripled the PUTs. Such rows now stay
together in one uncovered file, which queries scan and each first merge takes in again, until a day has 1,000. With 25 such days, beside one flush a second,
that is 1.23 times the PUTs (`tests/stepping.rs`). With 256 rows it was 1.59. A first version of that test listed the bucket, and so missed what had been deleted.

## Simulated
`cargo test --release -p stratum-compact simulation -- --nocapture`, which also asserts these. One signal, 35 bytes and 2 µs a row,
2 GiB and four cores a compactor (Kestrel: 8 and 8). Of live rows 1% are up to six hours late, and except in the trickle 1% are three hours slow and
1% ten minutes fast. "Files" are those that may hold a service drawn by its traffic, in 9 cases of 10.

| workload | rewrites | files, last 15 min / last hour | seconds to settle | then: files in all / for any 15 min |
|---|---|---|---|---|
| 10 rows/s, until midnight | 33 | 11 / 13 | 10 | 1 / 1 |
| 40,000 rows/s, an hour | 4.0 | 55 / 72 | 19 | 32 / 5 |
| 120,000 rows/s | 3.9 | 69 / 91 | 181 | 87 / 5 |
| 320,000 rows/s | 3.8 | 86 / 109 | 387 | 220 / 5 |
| 1.5M rows/s from 16 ingesters, 20 minutes | 3.6 | 243 / 259 | 153 | 335 / 2 |
| 160,000 rows/s from 500 ingesters every 30 s, 20 minutes | 3.9 | 87 / 90 | 159 | 36 / 2 |
| the same, every second | 3.9 | 565 / 576 | 162 | 36 / 2 |
| 160M rows over 14 days in 5 minutes, oldest first | 2.0 | | 26 | 31 / 1 |
| flushes in any order | 3.2 | | 38 | 44 / 3 |
| every flush from all 14 days | 3.0 | | 64 | 28 / 2 |

With pools of five minutes, the rows from 120,000 to 1.5M a second had 3.1, 2.2 and 2.1 rewrites, settled in about 20 s, and then left 18, 45 and 55 files for any 15 minutes.
Settling is longer now because it is the hour's merge. Nine rows in ten are summarized within 26 s of their first merge at the full rate, taking 2 µs a row for that.

The trickle's rewrites are of files under 256 KiB. They were 121, for 5 / 7 files, until the first merge of so thin a stream was put off
from two seconds to ten, to save PUTs ([acks.md](acks.md)).

Variants of the earlier policy, each a changed constant, all with half the memory estimate for a row. Rewrites, then files for the last 15 minutes / hour:

| | 40,000 rows/s | 320,000 rows/s | Kestrel, settled files for 15 min |
|---|---|---|---|
| not cut by service | 3.9, 37 / 58 | 2.1, 104 / 228 | 200 |
| one slice of each run for each later merge | 3.9, 36 / 56 | 2.1, 94 / 189 | 58 |
| the same, 64 runs waiting in place of 32 | 3.9, 36 / 56 | 2.1, 125 / 217 | 54 |
| **two slices, 32 runs** | 3.9, 37 / 56 | 2.2, 89 / 168 | 55 |
| the same, first merge after 3 s in place of 2 | 3.0, 44 / 62 | 2.1, 92 / 164 | 55 |

Two seconds won because at low rates files matter and a rewrite is under a tenth of a core. Slices gain nothing at 40,000 rows/s
and add files for queries that name no service, so now they are made only where a window holds over two files' worth.

## Measured
With pools of five minutes.
`stratum-lab load` against `stratum-lab s3` at its default latency, both signals, once each. The 32 cores were shared with other
work (load average 35 to 95), so the times are upper bounds. In every run `count(*)` equalled the catalog's rows.

| load | nodes | rewrites | most files | seconds to settle | files then |
|---|---|---|---|---|---|
| 60M records over 14 days, in 87 s | 2 compactors, 2300 MiB each | 1.85 | 299 | 28 | 38 |
| 20M over 14 days, then 50,000/s | 3, 8 GiB | 1.88 | 139 | 11 | 30 |
| 50,000/s for 100 s | 2, 8 GiB | 3.67 | 58 | 20 | 4 |
| 400,000/s for 150 s | 3, 8 GiB | 2.41 | 283 | 29 | 16 |
| 5M over 14 days, in 18 s | 1, 1 GiB | 2.57 | 174 | 49 | 31 |
| 5M over 14 days, in 44 s | 1, 256 MiB | 1.88 | 723 | over 150 | 308 |

The two compactors of the first row spent 2.9 µs of CPU a row rewritten, transfers included, and peaked at 1.3 GiB of a 1.4 GiB budget.
A decoded row takes 400 to 420 bytes, but that peak is why the estimate stays at 1 KiB.
Planning takes 67 ms over 400,000 made-up settled files, and 230 ms over 1.4M. So settled days are skipped (`catalog-at-scale.md`).

## What failed
- **Merging did not end** with little memory: merges cut their outputs into as many slices as they had inputs. The random
  simulation found it. Now every merge but the first must leave fewer files.
- **Windows settled early** at 120,000 rows/s. Their young files were all being merged, so they looked quiet. Files being merged now count.
  With finer slices, that took the last hour from 97 files to 83.
- **Five seconds of quiet** was chance for shuffled history: 4.6 rewrites. The wait is now long while the signal has flushed files, and short once it has none.
- **Sorting slices by their first service** let one file with all services widen every output. Wide files now go together.
- The guess that slices would give one file for each service and window was wrong: runs are cut by size, not at common
  services, so a service is in two or three.

## Known limits
- From about 300,000 rows/s, the last 15 minutes are about 90 files or more, most of them flushed or waiting for their summary.
- Today is planned whole each time. Over six simulated hours at the full rate that took 24 ms on average, and it grows through the day.
- With 500 ingesters flushing every second, a query meets about a second of their flushes whatever the policy does.
- Dense history in which every request spans the whole period is never sorted by time across files.
- A past day over 16 MiB keeps a second file if that is under a 32nd of the first.
- Files shrink with the compactor's memory.
- A node with only the compact role peaked at 290 MiB under `--memory 256MiB`, and at 298 MiB under 512 MiB.
  That was before its threads followed `--memory`, and has not been measured since.

## The code that lost

- Slices for every run, however thin: 19366f9, "Add the compactor: a simulated merge policy and its worker".
- The variants in the second table were changed constants. They were never committed, nor were the versions under "What failed".
  Fixed windows and size tiers alone were never built.
