# 500 ingesters, and their small files

**With a compactor, the file count is level and everyday queries kept a p99 of 2 s in 23 of 24 minutes. Without one, answers stay exact
and memory bounded, but after about five minutes large queries time out. The backlog then drains nine times as fast as it grew at 30 s flushes, and just twice at 1 s.**

## The problem

500 ingesters take 200,000 records/s. Flushing every 30 s they make 29 files a second; every second, 680 of about 300 rows and 24 KB.
The first runs on real machines (851ac22; 24 query cores, 8 for the compactor and the catalog; no answer wrong) showed four things:

| | every 30 s, 20 minutes | every second, 18 minutes |
|---|---|---|
| live files | 80 to 280 | 900 to 1,400, once 3,400 |
| worst everyday p99, by minute | 0.55 to 0.89 s | 0.9 to 1.6 s, **twice 2.1** |
| compactor stopped for, and files then | 10 minutes, 17,300 | 106 s, 71,700 |
| queries meanwhile | over 2 s from 8,700 files; **50 failed** | 8.9 s at 39,000 files; **51 failed** |
| drained, against how fast it grew | 2.8 times | **0.3 to 0.4 times**; 2.7 with three compactors on the same cores |
| writes sent again | **1, cause unknown** | none |

Query CPU had followed the file count from 1.3 cores to 18. The compactor had used 2.7 of its 8.

## On one machine

33,000 tiny files, no compactor, one query node on 8 cores. The machine was busy (load 30 to 90 on 32 cores), so only large differences mean anything. Once each.

| | before | after |
|---|---|---|
| 15 engineers: median of an unknown trace, an id, errors by service | 296, 1,103, 351 ms | 24, 196, 79 ms |
| the same, GETs by queries in 50 s | 62,756 | 914 |
| 70 engineers for a minute: queries asked, failed | 358, 3 | 779, 0 |
| the same, worst everyday p99 | failed | 4.2 s |
| draining those files on 8 cores | 28 s | 16 s |
| the ordinary case, `--preset engineers --records 5M`, side by side: worst everyday p99, cores, GETs | 481 ms, 0.94, 44,574 | 480 ms, 0.98, 44,806 |

**Why queries failed: they ran out of time.** Look-ups, which go first, each listed every stretch of every file and only then asked its filter.
Counts of the busiest service, which go last and needed a task, a turn and a GET for each file, waited behind them for over a minute.

## What changed

- **A small merge counts against the cores only while it computes.** Four merges for each core may be under way. A plan sees only the oldest 16,384
  free files, and first merges go by age.
- **A flushed file of up to 64 KiB is fetched whole, once,** as the feed brings it. Every later column comes from the cache, and is verified as it is cut out.
- **A look-up asks a filter in memory first,** with no footer and no task. Filters of small files have 32 bits or more for a key in place of 10, which adds 5% to a tiny file:
  erring once in a hundred is a thousand files in 100,000.
- **Tiny files are read in batches** of about 64, with one morsel, CPU permit and cached aggregate each. A file batch ends at a file chosen by its name, so the next query makes the same ones.
- **Nothing else walks them.** The catalog keeps them apart, and prefetch asks only for those after its last version.

Not built, so no commit holds them:

- **Each query node merging tiny files in its own memory.** Only this would make the cost independent of the file count. It is a compactor on every query node,
  2.5 ms a file or 1.7 cores each (computed), whose work is thrown away. Whoever can pay that should give those nodes the `compact` role.
- **A summary of services in the catalog entry.** A tiny file has a couple of hundred, and the busy services, which cost most, are in all of them.

What failed on the way:

- **A cliff at 170,000 files.** Footers and filters shared one cache. Once they outgrew it each pass pushed out what the next needed, and a trace went from 0.3 s to 15.
  Filters now have a cache of their own, and at 194,000 files it took 0.6 s. The cliff is still there for a node with less than about 20 GiB (computed).
  The shared cache is in "Fetch tiny files whole and once, rule them out from memory, and read them in sheaves" (b5558f5),
  and the cure is "Keep the id filters of flushed files apart from directories" (821fb5d).
- **Logs drained before any span did,** because plans list signals in order. That is the code before "After an outage, plan only the oldest flushed files, and merge them in turn" (0d638c0).
- **File batches ignored `--fan-out-above 0`,** which an end-to-end test caught. That too is in b5558f5, and the cure is "Share tiny files too when a node is told to share everything" (8c9c9bb).

## On real machines

Two runs of 30 minutes side by side, once each, with the server of "Give examples that find something in the demo, and say how roles are reached" (2e91728).
That is before the changes to joins and large reads in [full-rate.md](full-rate.md). The compactor was stopped from minute 13 to minute 22.
Machines were virtual, their speeds differ by up to a factor of two, and their network costs CPU. The compactor and the catalog shared 8 cores.

| | every 30 s, 16 query cores | every second, 24 query cores |
|---|---|---|
| **minutes 1 to 12:** live files | 85 to 329 | 966 to 1,723 |
| worst everyday p99, by minute | 0.53 to 1.19 s | 0.85 to 1.83 s, **once 2.8** |
| queries failed | 0 | 0 |
| writes sent again | 0 | under 256, all in the first minute |
| **compactor stopped:** files at the end | 17,738 | 200,161, from the fifth minute |
| writes refused | none | all from then on, with 429; all were stored later |
| worst everyday p99 after 1, 2, 3, 4 minutes | 0.6, 1.0, 1.0, 6.7 s | 1.7, 3.0, 7.0, 21 s |
| everyday queries failed, and heavy ones | **32, 79** | **49, 97** |
| most memory of a query node in the whole run, of 26 GiB | 22.4 GiB | 24.2 GiB |
| **drained** | to 1,238 files within a minute: **9 times or more** | in 295 s: **2.0 times**, see below |
| wrong answers, of those checked | 0 of 64,763 | 0 of 60,038 |
| final count | exact | exact |

Traces and lines are always checked, and one in 20 of the rest.

- **The drain at one-second flushes** took in the five minutes of refused records as well, at 330,000 to 450,000 records/s, and ten minutes' arrears were gone in 295 s. Counting only files,
  it fell by 1,380 a second at first, 2.1 times its growth of 668, and by **1.2 times** over the whole. The compactor used 4.3 of its 8 cores, and we do not know what held it there.
  Another 35 everyday queries failed meanwhile. The last three minutes had a worst everyday p99 of 1.3, 9.3 and 3.8 s. The machine of the bucket and the benchmark
  was nearly out of memory by then, which may be why.
- **The other run lost its compactor's machine,** for a reason that we could not learn, at the end of that minute of draining. It held the only `catalog` node, so for two minutes
  writes were refused and, after 45 s, queries too, until another was started on a query machine. Nothing was lost. Its last eight minutes say nothing about speed.
  In the minute of draining 142 everyday queries failed; those that were logged had been refused memory.
- **The minute of 2.8 s** had slow acks too (4.9 s), so it was not the queries' own doing. Its cause is not known. Huge pages were turned off on the ingesters' machines about then.
- **The lone resend** of the first runs cannot be explained afterwards, and the benchmark now prints why it sends again. Besides outages these runs showed two causes: a 429
  while 167 processes on four cores touched their memory for the first time, and one TCP connection that timed out.
- The bucket's two shards used 0.5 cores or less each, and served up to 640 Mbit/s on average.

## Still wrong

- **At 30 s flushes, an outage of compaction costs queries about what it did:** over 2 s from about 6,000 files on 16 cores, against 8,700 on 24. Those files are not tiny.
  A count of one service still decodes a column of each.
- Most failures are still timeouts of large queries. The rest were nearly all refusals of memory, of joins first.
- A regular expression is compiled again for every file: 2 s of CPU a query at 33,000 files, against 0.03 for a trace and 0.1 for a count.

## Wrong guesses

- 500 ingesters were expected to swamp the leader. It took their 680 commits a second in about 12 writes.
- Merging a tiny file was expected to cost mostly its opening. The profile is that of any first merge, at 7 µs a row.

## The commands

    # The bucket and the benchmark, on one machine. One shard is in memory and one on disk.
    stratum-lab s3 --listen 127.0.0.1:7001 &
    stratum-lab s3 --listen 127.0.0.1:7002 --dir bucket &
    stratum-lab s3-router --listen 0.0.0.0:7000 --shard $SHARDS &

    # Each node, with its own ports and the AWS_* variables. Query nodes had MIMALLOC_PURGE_DELAY=60000.
    SERVE="stratum serve --store s3://bench/store --no-auth --snapshot-lifetime 1m --query-timeout-max 1m"
    $SERVE --role catalog --memory 4GiB
    $SERVE --role compact --memory 22GiB                        # ended after 12 minutes, started again after 22
    $SERVE --role query --memory 26GiB
    $SERVE --role ingest --memory 512MiB --flush-interval 1s    # 500 on three machines; or 30s

    # After a run with --records 2M --rate 0 --engineers 0 and the same --keep.
    stratum-lab bench --url $QUERY_NODES --ingest-url $INGESTERS --s3-url $SHARDS --keep sent \
        --rate 200k --engineers 200 --dashboards 0 --duration 30m --check-one-in 20 --settle-max 10s \
        --ack-timeout 60s --retry-for 15m --outside-faults --slice-records 800 --in-flight-max 800k

At 30 s the last two flags were `--slice-records 6400`, since the benchmark could have only 20,000 connections open.
