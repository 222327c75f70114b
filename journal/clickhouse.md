# ClickHouse, side by side

**The lead of 8 to 9 times that this page led to was wrong, and is withdrawn.** It came from how ClickHouse was set up. The correction is
first; the rest is the record of the original comparison.

## The correction

Commit 52141bb was run again beside a ClickHouse that had been tuned for these queries, with 200 people asking.

| worst kind's p99 | Stratum | ClickHouse |
|---|--:|--:|
| 50M records over 14 days, as first set up | 392 to 414 ms | 3,332 to 3,643 ms |
| the same data, ClickHouse 26.9 tuned; three runs each, in turn | 374 to 393 ms | 583 to 689 ms |
| 160M records of four services in a day, 2% caches, no ingest; one run | 58.6 s | 1.7 s |

So on thin data the lead is about 1.6 times, and ClickHouse finds a trace in half the time (a p50 of 64 ms against 124). On dense data it was
35 times ahead, given a column of masked bodies and nine rollup tables written for those very queries.

What the first set-up got wrong:

- It used version 26.11, which under load reads S3 in small pieces, one after another. 26.9 does not.
- Under chdb the configuration's `<compression>` element has no effect, so each table must name its codec.
- It had no copy of the spans in order of trace id, and no table of errors.
- Its query settings suit local disks. Changing only those took a trace search from 6.4 s to 0.3 s.

I had tried one setting at a time, on a machine too busy to show the effect of any, and took "no large gain" for "well tuned".

## The tuned set-up

The driver now has those cures, and runs `dense` too. [benchmark-runs.md](benchmark-runs.md#beside-clickhouse) has the first results, and [side-by-side.md](side-by-side.md) those of release 0.2.

| added | for |
|---|---|
| version 26.9, and ZSTD named on each table | as above |
| `max_threads=32`; no `PREWHERE`, lazy materialization or reading of indexes beside the data; one task for each granule in a look-up | fewer round trips to S3, one after another |
| a copy of the spans in order of trace id, in compact parts | a trace is one read of each part |
| a copy of the spans that failed or lasted 250 ms | trace searches, and the slowest spans |
| seven rollups, each by 20 s and by ten minutes: logs by level, by word, by fields, by host and pod, and by masked body; spans by operation and by host, with t-digests | counts and percentiles. `rollups.rs` picks the smallest that has a query's columns, and adds the rows at the window's ends |
| the newest rows are looked for in the last minute, and then from the slot that a rollup says the page reaches | a page of a rare word, or of nothing, read the whole day before |
| a range that ends now is rounded up to a whole slot | one end fewer to read from rows |
| logs partitioned by six hours | merging a whole day into one part needed more disk than the machine had |

No rollup has a host together with a word or a route, a code such as `status 503`, or a duration. Such a filter scans, as any does that
nobody planned for. `--foreseen` leaves those out for both systems, which is ClickHouse's best case.

Two of the general settings were wrong for text. Five queries each, on 160M records, with an emptied cache:

| | ms | CPU ms | MB |
|---|--:|--:|--:|
| a phrase over six hours, from masked bodies | 1,345 | 6,430 | 259 |
| **with `PREWHERE`** | 459 | 1,496 | 48 |
| the newest 300 rows with a word | 192 | 102 | 12 |
| **with lazy materialization** | 223 | 62 | 7 |

It still has less to do than Stratum: it decodes no OTLP, returns no attributes with a page of rows, and its percentiles are held to looser bounds.
Its rollups were written by someone who had read the benchmark's questions, but who has not run ClickHouse in production.

## The first comparison

ClickHouse is what a good team would otherwise run, so it is the one to beat, and a win over a badly set up one would be worth
nothing. Where there was a choice, it got the option that suits this workload. It answers the same crowd, and the same oracle
checks it. It is version 26.11, embedded by chdb in one Python process, which only passes bytes: 100 queries of `sleep(1)` at once
took 1.8 s together.

The runs that were published, in turn with Stratum's, are under "The comparison that was withdrawn". The others shared their cores with other work.

## How it is set up

The tables are those of the OpenTelemetry Collector's exporter, with text indexes, on an S3 disk whose metadata is local. The departures:

| change | why |
|---|---|
| both tables sorted by (service, time) | The exporter sorts logs by five minutes first. At 50M records over 14 days, five minutes are 10,000 lines, about one granule, so a service's query would read every service (computed; not run). |
| host, pod, version, route and status code as columns | The first advice of its tuning guide. Stratum has a column for the host alone. |
| log attributes indexed as `key=value`, as ClickStack does | the index alone finds an id |
| no indexes on scope attributes or span names; not the exporter's other Kubernetes columns | nothing here would use them, and they cost ingest |
| parts under 128 MiB packed into one object | a part would be dozens of PUTs |
| each day of history merged into one part before measuring | the fewest indexes to look in |
| marks and primary keys loaded at start; new parts written through the cache | a cold start and recent windows cost less |
| cache segments of 4 MiB, aligned to 256 KiB | the defaults, 32 and 4 MiB, would leave room for few ranges in 98 MB |
| a server's background pools, and more threads for S3 | chdb ships with two threads for merges |
| Native blocks, one insert a second for each table, acked when in the bucket | what its documentation advises |
| eight queries a core at once, and the rest queue | With no bound and `max_threads` at 32, 24 queries of one run failed; those printed had run out of files. The machine allows 20,000 to a process. |

Only the last was prompted by a measurement. The others follow from its documentation or from arithmetic, and were not timed one by one.

Left out: projections and rollup views written for particular queries, which would mostly help `errors-by-service`, not its worst kind;
the query cache, whose answers are stale; and the columns cache, which is off by default and would be a second data cache. It also has
less to do than Stratum: it decodes no OTLP, does not recognise a request sent twice, and loses its tables if its local disk is lost.

## What was tried

Twelve queries for each cell, interleaved on one server so that all met the same noise; 50M records, live ingest, and a load average
near 100 on 32 cores. Median ms. Only large differences mean anything.

| | trace by id | a trace's logs | id | newest lines |
|---|--:|--:|--:|--:|
| **as committed** | 1751 | 1193 | 3946 | 798 |
| the text index alone, without the look-up table | 2525 | | | |
| `max_threads` 32, not 8 | 1803 | 987 | 2364 | 588 |
| indexes read before any data | 3660 | 2088 | 5244 | 614 |
| no prefetching read pool | 2815 | 1110 | 4330 | 653 |
| no lazy materialisation | 1950 | 1396 | 4160 | 1834 |
| no filesystem cache | 2259 | 1578 | 3858 | 1432 |

More threads are the one change that may help, since a thread waits for each read. With 200 engineers they left the medians where they
were and cost 15% more CPU, in one pair of runs on a busy machine. So the default stays, and a comparison should take the better of
it and `--flag set=max_threads=32 --flag set=max_threads_min_free_memory_per_thread=0`.

I expected seconds at the median, since a prototype had measured p99s of 2 to 44 s with no data cache. Set up like this, most everyday kinds take
under half a second when it has its cores.

## First runs

50M records over 14 days, one run each, ClickHouse on 8 cores with 16 GiB. **Other work shared those cores, so none of these is a figure
to compare with.** They show that the answers are right, and bound its speed from below. The first is the least disturbed.

    stratum-lab bench --system clickhouse --records 50M --span 14d --seed 1 --keep FOLDER --preset engineers --duration 40s

Loading took 179 s and merging 58 s more. Load average about 40 on 32 cores; the queue did not exist yet.

| kind              | queries | failed | wrong | p50 ms | p99 ms |
|-------------------|--------:|-------:|------:|-------:|-------:|
| trace-old         |     105 |      0 |     0 |    627 |   1035 |
| trace-new         |      97 |      0 |     0 |    420 |    923 |
| trace-unknown     |      88 |      0 |     0 |    184 |    424 |
| trace-logs        |      97 |      0 |     0 |    825 |   1477 |
| errors-by-service |      74 |      0 |     0 |    390 |    702 |
| newest-lines      |     106 |      0 |     0 |    403 |    782 |
| histogram         |      94 |      0 |     0 |    188 |    459 |
| word              |     103 |      0 |     0 |    439 |   1180 |
| id                |      74 |      0 |     0 |   1108 |   3501 |
| lines-around      |      93 |      0 |     0 |    513 |   1244 |
| errors-by-facet   |      84 |      0 |     0 |    219 |    522 |
| status-codes      |      82 |      0 |     0 |    247 |    572 |
| trace-search      |      96 |      0 |     0 |   1210 |   3320 |
| latency           |      93 |      0 |     0 |    202 |    445 |
| (substring)       |      25 |      0 |     0 |    247 |   1175 |
| (regex)           |      25 |      0 |     0 |    317 |   1302 |
| (ad-hoc)          |      26 |      0 |     0 |    364 |    744 |
| (join)            |      22 |      0 |     0 |    422 |    827 |

    store:   50010033 records in 33 files, backlog 0; 4885 MB, 97.7 bytes a record (212 raw), written 2.7 times
    ingest:  49288 records/s; ack p50 891 ms, p99 1621 ms, 0 retries; written 2.1 times; ended with 59 files, backlog 26
    cpu:     nodes 4.70 cores, 10311 records a CPU-second, largest 3032 MB; benchmark and S3 0.99 cores
    bucket:  answers claim 0 reads of 0 MB; S3 served 112206 of 32334 MB, to compaction too, with 0 SlowDowns, and took 143 PUTs
    answers: 0 wrong, 0 failed, 0 stale
    worst everyday p99: 3501 ms (id)

    stratum-lab bench --system clickhouse --keep FOLDER --preset engineers --duration 2m

Load average 75 to 160. ClickHouse got three of its eight cores and fell behind, so this mostly measures the machine. One query timed out.
An earlier attempt, without the queue and at a load average of up to 310, ended when an insert met the memory limit.

| kind              | queries | failed | wrong | p50 ms | p99 ms |
|-------------------|--------:|-------:|------:|-------:|-------:|
| trace-old         |     113 |      0 |     0 |  12339 |  46618 |
| trace-new         |      99 |      0 |     0 |   9114 |  46556 |
| trace-unknown     |      91 |      0 |     0 |   6970 |  40980 |
| trace-logs        |      98 |      0 |     0 |  12162 |  56512 |
| errors-by-service |      77 |      0 |     0 |  11035 |  45282 |
| newest-lines      |     104 |      0 |     0 |  10063 |  52847 |
| histogram         |      99 |      0 |     0 |   8241 |  44136 |
| word              |     101 |      0 |     0 |   9268 |  53535 |
| id                |      76 |      1 |     0 |  14914 |    inf |
| lines-around      |      89 |      0 |     0 |   9998 |  51220 |
| errors-by-facet   |      86 |      0 |     0 |   7976 |  42428 |
| status-codes      |      83 |      0 |     0 |   8252 |  45536 |
| trace-search      |      96 |      0 |     0 |  23390 |  63801 |
| latency           |      98 |      0 |     0 |   8141 |  46201 |
| (substring)       |      27 |      0 |     0 |   9246 |  48673 |
| (regex)           |      26 |      0 |     0 |  10035 |  52138 |
| (ad-hoc)          |      27 |      0 |     0 |   9610 |  50777 |
| (join)            |      24 |      0 |     0 |  12293 |  47699 |

    store:   50072010 records in 33 files, backlog 0; 4891 MB, 97.7 bytes a record (212 raw), written 2.7 times
    ingest:  44468 records/s; ack p50 2678 ms, p99 22607 ms, 0 retries; written 2.1 times; ended with 105 files, backlog 72
    cpu:     nodes 3.06 cores, 13214 records a CPU-second, largest 6200 MB; benchmark and S3 0.56 cores
    bucket:  answers claim 0 reads of 0 MB; S3 served 218880 of 48634 MB, to compaction too, with 0 SlowDowns, and took 896 PUTs
    answers: 0 wrong, 1 failed, 0 stale
    worst everyday p99: inf ms (id)

    stratum-lab bench --system clickhouse --keep FOLDER --preset ten-users

Load average 280, falling to 80.

| kind              | queries | failed | wrong | p50 ms | p99 ms |
|-------------------|--------:|-------:|------:|-------:|-------:|
| trace-old         |      60 |      0 |     0 |    888 |   4682 |
| trace-new         |      50 |      0 |     0 |    965 |   2750 |
| trace-unknown     |      59 |      0 |     0 |    195 |   1802 |
| trace-logs        |      66 |      0 |     0 |   1001 |  10297 |
| errors-by-service |      64 |      0 |     0 |    785 |   4588 |
| newest-lines      |      64 |      0 |     0 |    669 |   4532 |
| histogram         |      62 |      0 |     0 |    322 |   1424 |
| word              |      45 |      0 |     0 |    652 |   4656 |
| id                |      73 |      0 |     0 |   1039 |   9403 |
| lines-around      |      62 |      0 |     0 |    523 |   5140 |
| errors-by-facet   |      56 |      0 |     0 |    350 |   1774 |
| status-codes      |      54 |      0 |     0 |    472 |   2080 |
| trace-search      |      44 |      0 |     0 |   1381 |   9300 |
| latency           |      49 |      0 |     0 |    317 |   1493 |

    store:   50064487 records in 33 files, backlog 0; 4890 MB, 97.7 bytes a record (212 raw), written 2.7 times
    ingest:  1000 records/s; ack p50 859 ms, p99 3075 ms, 0 retries; written 3.2 times; ended with 74 files, backlog 41
    cpu:     nodes 0.95 cores, 1037 records a CPU-second, largest 1222 MB; benchmark and S3 0.22 cores
    bucket:  answers claim 0 reads of 0 MB; S3 served 106841 of 16237 MB, to compaction too, with 0 SlowDowns, and took 405 PUTs
    answers: 0 wrong, 0 failed, 0 stale
    worst everyday p99: 10297 ms (trace-logs)

The kept folder takes 13 GB for 4.9 GB of parts, presumably because merged-away objects were still waiting to be deleted when the server stopped.

## Running it

    target/release/stratum-lab bench --system clickhouse --records 50M --keep /tmp/clickhouse-50M --preset engineers

The same data, crowd and checks, against MergeTree tables on the same S3 stand-in. The first run installs ClickHouse (PyPI's
`chdb-core`, 560 MB) into `target/clickhouse`; that needs Python.

- It runs as one server with the cores, memory and cache of all the `--nodes` together, so `--fault` does not apply.
- A cache of `2%` is of its own stored bytes, which are more than Stratum's. Give both a size to make them equal. Its caches
  of marks and indexes are in memory, and come on top, even with `--cache-size 0`.
- The benchmark turns OTLP into ClickHouse's Native format on its own cores, so ClickHouse's CPU leaves that out.
- `requests` and `MB read` are 0, because it does not report them by query. The `bucket` line has S3's totals.
- `--flag set=max_threads=32` changes a setting for every query.

The tables, settings and SQL are in `crates/lab/src/bench/clickhouse`.

## The comparison that was withdrawn

`--records 50M --preset engineers --everyday --cache-size 50MiB --duration 60s`, with and without `--system clickhouse`, alternately on the same
8 cores of a busy 32-core machine (Intel, virtual). Stratum is the earlier commit b5c5480. Every answer was checked, and none was wrong or failed.

| | ClickHouse 26.11 | Stratum |
|---|--:|--:|
| worst everyday p99, ms | 3332, 3569, 3643 | **409, 414, 392** |
| p99 of an old trace, ms | 1313, 1920, 1840 | 292, 271, 303 |
| p99 of errors by service, ms | 1047, 1197, 1046 | 151, 146, 189 |
| p99 of the histogram, ms | 540, 681, 593 | 195, 189, 197 |
| cores used | 6.1, 6.2, 5.8 | 1.0, 1.0, 1.0 |

Stratum was ahead on every kind. The aim, a tenth of ClickHouse's p99, is **missed**: it is between an eighth and a ninth, since a trace search is four or five
round trips, one after another. With `max_threads=32` ClickHouse had 5,486 ms, in one run.

## The code that lost

The variants in the table are settings of a query, and were not committed. The server without a queue is in 122f5b3, "Let the
benchmark drive ClickHouse, and run it against Stratum in the tests".
