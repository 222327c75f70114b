# Where the time goes, in release 0.3 and just after

**The problem.** [The main benchmark](true-rate.md) gave one number, which moved between 5 and 25 s for one build, and did not say why. A profile had also found five things in it that were unlike life.
Work on speed needs a fair number to beat, the least that the hardware could need, and the cause of the gap.

**The result.** The main number is **8.2 s, where today's work could be done in 0.9 s.** The target is 0.5 s, so even that work is too much.

- The six nodes compute, and are evenly full: 23.4 of 24 cores. Waiting for a core is half of the typical query's time, and two thirds of the slowest ones'. Waits for the leader, the lease and the disk are each under 2%.
- The slowest queries are slowest because they have more work: 1 to 4 CPU-seconds, and up to 47 rounds of GETs. No node was slow, and none failed.
- Free cores would not be enough. An idle cluster's number is 2.8 to 3.8 s, because those queries compute on little more than one thread.

## The runs

The server is 27bda85b's code, on a virtual machine with 32 cores (AMD EPYC) and 128 GiB. All runs played one recording, in this order, with 3,000 services and 1.89M to 1.90M records a second.
None of over 4,300 checked answers was wrong.

    make build
    bench/main.sh target/release --bounds round                  # or --bounds exact
    bench/main.sh target/release --bounds round --preset idle    # or --preset half

| | steal, cores | query cores busy | everyday queries | over 500 ms | rows: p50 ms | requests that failed | main number, ms |
|---|--:|--:|--:|--:|--:|--:|--:|
| **round bounds** | 0.06 | 23.4 | 1,516 | 43% | 845 | 0 | **8,194** |
| idle | 0.00 | 7.8 | 229 | 5% | 279 | 0 | 2,827 |
| **round bounds**, on a busy host | **7.16** | 19.5 | 428 | 99% | 19,107 | 135 | endless |
| exact bounds | 0.04 | 23.1 | 260 | 100% | 27,136 | 584 | endless |
| **round bounds**, under `perf` | 0.14 | 23.3 | 1,455 | 48% | 962 | 0 | **9,965** |
| half | 0.00 | 11.9 of 12 | 458 | 93% | 2,935 | 26 | endless |
| **round bounds** | 0.00 | 22.7 | 1,618 | 19% | 534 | 0 | **5,655** |
| idle | 0.00 | 7.9 | 227 | 5% | 277 | 0 | 3,760 |
| idle, exact bounds | not kept | not kept | 178 | 21% | 358 | not kept | 3,625 |

In each quiet run with round bounds, four to six of about 80 scans were also given up after 10 s with nothing to show. The tables below are of the first run, which is the median of the three quiet ones.

## How long, beside the limit

*The limit* is what the hardware needs for the work that each query did: 30 ms, the bucket's median, for each round of GETs, and its CPU time spread over all 24 cores. It is at least one round, for the lease.
It leaves out the other queries, the transfers' CPU, and the slowest GET of each round. CPU, rounds, GETs and MB are means. Most kinds have under 100 queries, so their p99 is their slowest.

| ms | queries | p50 | limit | p99 | limit | idle: p50, p99 | CPU | rounds | GETs | MB | the slowest 1%'s time |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|
| **one term** | 636 | 270 | 61 | 2,107 | 213 | 92, 304 | 66 | 1.9 | 16 | 0.9 | |
| `overview` | 182 | 184 | 30 | 1,409 | 95 | 64, 158 | 22 | 0.4 | 3 | 0.3 | unlogged 44%, queue 35% |
| `term-histogram` | 272 | 311 | 62 | 3,774 | 243 | 108, 304 | 71 | 2.4 | 22 | 1.2 | queue 51%, unlogged 35% |
| `term-by-service` | 124 | 286 | 61 | 2,731 | 168 | 114, 287 | 102 | 2.2 | 24 | 1.1 | running 62%, queue 37% |
| `term-by-level` | 58 | 265 | 62 | 1,037 | 303 | 92, 161 | 79 | 2.4 | 17 | 0.7 | queue 65%, GETs 28% |
| **one service** | 315 | 363 | 72 | 2,399 | 215 | 157, 978 | 143 | 2.5 | 21 | 2.4 | |
| `filter-histogram` | 128 | 356 | 62 | 2,528 | 215 | 134, 978 | 109 | 2.4 | 18 | 1.8 | peers 69%, queue 21% |
| `filter-values` | 138 | 391 | 81 | 2,399 | 220 | 163, 432 | 206 | 2.5 | 24 | 3.4 | queue 44%, peers 44% |
| `filter-percentiles` | 49 | 319 | 91 | 1,007 | 155 | 142, 250 | 53 | 2.9 | 23 | 1.0 | GETs 64%, queue 17% |
| **rows** | 360 | 845 | 129 | **8,194** | **883** | 279, 2,827 | 341 | 5.6 | 347 | 31 | |
| `filter-newest` | 113 | 728 | 125 | 6,651 | 824 | 270, 376 | 308 | 4.6 | 171 | 24 | queue 56%, running 23% |
| `filter-slowest` | 35 | 604 | 122 | 1,407 | 289 | 279, 785 | 100 | 4.0 | 176 | 19 | GETs 47%, queue 27% |
| `term-newest` | 100 | 862 | 128 | 8,194 | 1,081 | 256, 417 | 384 | 4.6 | 224 | 32 | queue 82%, running 13% |
| `term-slowest` | 41 | 1,136 | 245 | 13,659 | 1,438 | 517, 2,827 | 620 | 9.3 | 653 | 54 | queue 73%, running 25% |
| `trace-search` | 43 | 1,456 | 312 | 5,945 | 709 | 591, 967 | 269 | 11.8 | 1,162 | 58 | queue 76%, running 13% |
| `services-p95` | 28 | 647 | 43 | 3,168 | 119 | 242, 461 | 323 | 0.8 | 7 | 0.4 | queue 77%, running 22% |
| **a trace or an id** | 205 | 575 | 91 | 1,606 | 183 | 159, 445 | 60 | 2.9 | 73 | 5.4 | |
| `trace-old` | 50 | 538 | 91 | 1,502 | 181 | 147, 184 | 18 | 3.5 | 59 | 2.4 | queue 87%, GETs 9% |
| `trace-new` | 27 | 494 | 31 | 1,417 | 121 | 92, 107 | 15 | 1.4 | 51 | 1.4 | queue 78%, peers 14% |
| `id-search` | 47 | 666 | 95 | 2,821 | 198 | 280, 445 | 109 | 3.6 | 132 | 16 | queue 75%, peers 12% |
| `email` | 30 | 539 | 91 | 1,649 | 175 | 185, 253 | 73 | 3.0 | 63 | 4.6 | queue 58%, peers 27% |
| `absent-word` | 24 | 665 | 153 | 1,199 | 183 | 179, 190 | 92 | 4.6 | 101 | 2.3 | queue 80%, running 11% |
| `errors-by-service` | 27 | 381 | 30 | 921 | 92 | 125, 379 | 53 | 0.3 | 3 | 0.1 | GETs 69%, another's read 13% |
| **last minute, exact** | 186 | 786 | 49 | 4,658 | 380 | 129, 1,997 | 591 | 1.4 | 134 | 16 | |
| **a panel** | 4,000 | 2,844 | 30 | 6,975 | 133 | | 44 | 0.7 | 3 | 0.2 | |
| **text in the median day** | 27 | 4,191 | 428 | 9,988 | 1,727 | 663, 949 | 2,833 | 10.5 | 353 | 75 | queue 80%, running 11% |
| **scans, first answer** | 80 | 602 | | endless | | 306, 459 | 2,821 | 36 | 1,565 | 286 | |

So the typical everyday query takes four to seven times its limit, and the slowest 1% about ten times. The limit of rows was 957 and 1,110 ms in the other two runs. **To be under 500 ms they need fewer rounds,** whatever the cores.

## What the queries waited for

Each moment counts under one wait. A dash is under 2%. *Unlogged* queries have no line in the log: 57% of the panels, and 2% of people's queries. A search that takes the answer of an equal one logs nothing, and presumably they are those.

| % of their time | mean ms | longest | running | queue for a core | GETs | peers | disk | the leader | unlogged | their tasks on peers: running, queue, GETs |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| everyday, the fastest 90% | 447 | 1,251 | 15 | 47 | 23 | 6 | – | – | – | 16, 59, 13 |
| the next 9% | 1,964 | 4,819 | 16 | 57 | 10 | 10 | – | – | 4 | 24, 54, 17 |
| the slowest 1% | 6,816 | 13,659 | 23 | 63 | 4 | 9 | – | – | – | 24, 44, 23 |
| last minute, the fastest 90% | 790 | 1,753 | 14 | 42 | 6 | 33 | – | – | – | 25, 64, – |
| panels, the fastest 90% | 2,265 | 4,626 | – | 19 | – | – | – | – | 74 | 4, 86, – |
| *idle:* everyday, the fastest 90% | 152 | 376 | 26 | 4 | 58 | – | – | – | – | 39, 4, 35 |
| *idle:* the slowest 1% | 1,860 | 2,827 | 77 | – | 21 | – | – | – | – | 31, –, 68 |

The long tail, from the 90th percentile to the last query, is 12.4 s.

## What the nodes did

| cores of 24, by `perf` in the run of 9,965 ms | | by thread, in the first run | user | kernel |
|---|--:|---|--:|--:|
| computing, in the server's own code | 19.2 | everyday queries, the window, and scans at first | 12.7 | 0.8 |
| sending and receiving, in the kernel | 1.0 | large queries | 2.4 | 0.2 |
| the caches' files, which were in memory | 0.8 | transfers: 8,110 GETs and 1,652 MB a second | 3.0 | 2.0 |
| page faults, and giving memory back | 1.0 | the catalog | 1.3 | 0.3 |
| the rest of the kernel | 1.2 | HTTP and calls of peers | 0.3 | 0.1 |
| idle; waiting for a disk | 0.8; 0.0 | SQL workers | 0.1 | 0.0 |

    perf record -e cpu-clock -F 49 -g --kernel-callchains -C 0-23 sleep 30    # from 30 s after "asking"
    perf script -F comm,ip,sym | awk 'BEGIN { RS = "" } { n[/exc_page_fault|madvise|munmap/ ? "pages" : /tcp_|sock_|net_rx/ ? "sockets" :
        /shmem|filemap|ext4|vfs_.*(unlink|open)/ ? "files" : /^swapper/ ? "idle" : /ffffffff/ ? "kernel" : "user"]++ }
        END { for (k in n) print k, n[k] / 49 / 30 }'

The queries' own accounts add up to 14.2 cores: scans 6.0 with the median day's, everyday queries 4.4, the last minute 2.2, and panels 1.5. **So the queries that set the main number get under a fifth of the cores.**

| node | 0 | 1 | 2 | 3 | 4 | 5 |
|---|--:|--:|--:|--:|--:|--:|
| cores busy, of 4 | 3.94 | 3.88 | 3.91 | 3.93 | 3.84 | 3.92 |
| seconds in which they were full | 100% | 92% | 92% | 96% | 82% | 90% |
| everyday queries that it ran | 240 | 213 | 243 | 232 | 334 | 226 |
| their p50, ms | 550 | 486 | 376 | 464 | 305 | 414 |
| their p99, ms | 4,967 | 4,705 | 4,309 | 8,893 | 2,528 | 3,032 |

## Why the last ones were last

| the slowest | ms | due at, s | node | CPU ms | rounds | GETs | MB | queue | running |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `term-slowest` | 13,659 | 24 | 3 | 3,542 | 43 | 5,389 | 296 | 73% | 25% |
| `term-newest` | 9,228 | 23 | 3 | 2,062 | 18 | 1,938 | 187 | 82% | 13% |
| `term-by-service` | 8,893 | 38 | 3 | 3,094 | 2 | 71 | 14 | 44% | 55% |
| `filter-newest` | 8,261 | 54 | 3 | 3,495 | 38 | 2,596 | 510 | 46% | 34% |
| `term-newest` | 8,194 | 21 | 2 | 4,334 | 30 | 1,643 | 471 | 72% | 26% |

- **More work.** Of the ten slowest in each of the three runs, 25 were pages of the newest or slowest rows. Those took 0.9 to 4.3 CPU-seconds, against a mean of 0.3 for their class, and all but two had 14 rounds or more.
- **Then the queue.** Smaller queries go first, and each round queues anew.
- **Not a slower machine.** The node with the worst p99 was node 3, then 4, then 3, and each run's ten slowest were spread over four or five nodes.
- **Not mainly the dashboards.** About a third of the 30 were due during a refresh, which is a fifth of the time. Twelve were due in the first ten seconds, so 20 s may be too short a warm-up.

So the nodes need less to do, scans first, and pages of rows need fewer rounds and more than one thread. Spreading the load differently would gain little.

## What was unlike life, and its mending

The five were mended together, so the share of each is not known. Before them the same server gave 8.9, 11.6 and 6.5 s, on a host that withheld 1 to 2.6 cores.

| | options | |
|---|---|---|
| Each part of a day's summary of spans had the whole day's footer, of 1,239 kB | Cut each summary into 4,096 parts, which makes 290,000 files. **Or into 256, each listed 16 times** | Footers are now 22 kB for logs and 12 for spans. Recorded parts have 22. An empty part is not written, which would have spared its look-ups a read, so its neighbour is listed in its place |
| A lead-in of 45 s let "the last minute" reach into the month | End the month's ballast sooner, which leaves those seconds thin. **Or 75 s** | The recording grew from 49 GB to 58 GiB |
| The crowd came up to 10 s before the nodes were ready | Move the clock once they are, which they might distrust. **Or allow twice the time, and call a late run void** | They were ready 7 to 14 s early, and 1 s on the busy host |
| The storm left the whole crowd two to six cores | **Scale the crowd with the query nodes' cores** | [Fewer queries fail](#the-storm), since fewer are asked |
| Old edges stood still, in files a second long | A settled minute for all five lengths of range, which needs 26 GB of data files. **Or for the three commonest** | The month has 506M rows in place of 215M. Six hours and a week keep ten seconds, now settled too, and are still too cheap |

An edge that moved at the clock's pace would bring a dashboard's third refresh back to the period that its first had cached. So it moves at five sixths of that.
On an idle cluster, an exact count of one term now takes a mean of 1,042 CPU-ms and 926 GETs. With round bounds it takes 28 and 19.

**A false alarm** went too. A starved benchmark had sent two searches 11 s after making them up, and called their answers wrong because `now` had moved. `now` must now lie within the request's own time, which is stricter about an answer that ends too early.

### The storm

With [the shortened command](../docs/benchmarks.md#the-storm), nine query cores now get 75 people and 75 dashboards. The host withheld at most 3 CPU-seconds of each run, and none of 747 checked answers was wrong.

| release 0.3 | first | second | third |
|---|--:|--:|--:|
| people's queries that failed, during and after | 12 of 596 | 15 of 640 | 27 of 484 |
| those of them after the storm | 12 | 15 | 14 |
| people's p50 ms, in the storm; after it | 594; 2,385 | 296; 2,471 | 1,388; 2,774 |
| the quiet senders' worst ack p99, ms | 11,073 | 5,581 | 5,074 |

**Most failures come after the storm,** when the rate is as at first. The cause was not traced. The earlier figures had the whole crowd on the same cores, so the difference is the benchmark's and no gain of the server's:

| | 0.1 | 0.2 | target |
|---|--:|--:|--:|
| people's queries that fail, during and after | 37 to 44% | **46 to 60%** | none, and a p99 of 1 s |
| everyday queries that fail, in the whole run | 26 to 38% | 21 to 37% | none |
| quiet senders' tries refused for overload | 20 to 48% | 1 of 6,411 in all | none |
| their worst ack p99 | 19 to 58 s | 6 to 12 s | 3 s |
| live data, while the backlog loads | 4 to 86% | 65 to 98% | all of it |
| records acknowledged a second in the storm | 0.40M to 1.10M | 0.30M to 0.55M | |
| that, of the survivors' capacity | 71 to 116% | 64 to 98% | 80% |

## Each kind's CPU and rounds

| option | |
|---|---|
| Add them to each answer | Exact, but release 0.3 could not be measured |
| Ask each class alone, and read the nodes' CPU | The smaller benchmarks do. It misses what waiting adds, and gives no rounds |
| Count rounds at the bucket | A GET does not say whose it is |
| Tell the kinds from the SQL in the log, as `bench/waits.py` does | It cannot tell a person from a panel, or join a cost to the wait that the client saw |
| **Log every query, and join the lines to the requests by their times, GETs and bytes** | Chosen. It found a line for 98% of people's queries in the quiet runs |

What it does not see: the rounds of tasks on peers, and most queries that time out after being forwarded. A *round* is a GET that began after another had ended, whether or not it depended on that one, so a long scan's count is no limit.

## Two releases on one machine

A recording takes 58 GiB and a month 43. The nodes and their caches need about 70 GiB of memory, which leaves room for one of each on 80 GiB of disk.

| option | |
|---|---|
| Keep both, and share the month's data files | Still over 170 GiB (computed) |
| Drop the lead-in's flushed files | It saves 11 GB, but the window reads them for the last minute |
| Alternate, and make both again for each run | 14 minutes for every run of three |
| **All of one release's runs, then the other's, in the same folders** | Chosen. The first's recording and month are deleted before the second's are made |

That gives up alternating. It matters, as the next section shows, so compare the CPU time of a kind that the change did not touch. Releases that store the same bytes can still alternate, with `--writer`.

## Wrong guesses

- **That steal explains the noise.** It explains the collapse. But without steal, and with one seed, the number still ran from 5.7 to 10.0 s. The mean count took 47 CPU-ms in the best run and 60 and 66 in the others, so the cores themselves may vary in speed.
- **That the share over 500 ms would be steadier than a p99.** It ran from 19 to 48%. On full cores nothing that includes waiting is steady. GETs and rounds are: rows took 334 to 347 GETs, and 5.3 to 5.8 rounds.
- **That half the size behaves like the whole.** It is far worse, since three nodes follow the same ingest as six. It serves to show a collapse, but not to predict the main number.

## Commit 0bf0ead0, by call stack

This is the last commit before the work on speed. Each column is one run, on one recording and the same kind of machine, with round bounds. The server was built with frame pointers.
The host withheld at most 0.03 cores, no everyday query failed, and none of 2,720 checked answers was wrong. All figures are measured.

    RUSTFLAGS='-C force-frame-pointers=yes' CFLAGS=-fno-omit-frame-pointer make build
    bench/main.sh target/release --bounds round                 # and each column's flags
    perf record -e cpu-clock -F 49 -g -C 0-23 sleep 30          # from 30 s after "asking"

A cache of 768 MiB leaves no room for the local tier, nor for ranges on disk. The run without scans named the nineteen everyday kinds with `--kinds`.

| | as it is | `--cache-size 768MiB` | without scans | `--preset idle` |
|---|--:|--:|--:|--:|
| **main number, ms** | **5,076** | 3,573 | 2,143 | 3,317 |
| everyday queries over 500 ms | 26% | 21% | 7% | 6% |
| a panel's p50 and p99, ms | 454; 5,185 | 1,092; 5,197 | 288; 3,419 | |
| rows: mean CPU ms, rounds, GETs | 281; 5.3; 334 | 278; 6.8; 450 | 233; 4.6; 322 | 335; 5.3; 435 |
| GETs and MB a second | 9,740; 1,751 | 14,119; 2,170 | 6,203; 1,260 | 3,323; 906 |
| **cores busy, of 24** | 22.3 | 22.4 | 15.5 | 8.3 |
| moving bytes: the store, HTTP, the runtime, the caches | 5.6 | 5.8 | 4.0 | 2.1 |
| the local tier | 1.0 | 0 | 0.9 | 0.6 |
| building the window | 4.1 | 4.0 | 3.4 | 4.1 |
| searching it | 0.8 | 0.8 | 0.9 | 0.1 |
| filtering rows; reading them whole | 3.4; 0.6 | 3.7; 0.6 | 0.6; 0.5 | 0.2; 0.1 |
| parsing footers | 2.3 | 2.5 | 0.8 | 0.7 |
| summaries; rollups | 1.7; 0.7 | 1.9; 0.7 | 0.9; 0.8 | 0.2; 0.0 |

The activities are of the 30 s that were profiled, and omit 0.7 to 2.4 cores of planning, scheduling, replying and the unclassified. Across them, in the first run, zstd takes 3.0 cores and the allocator 2.3.

**5.1 s is no gain over release 0.3,** whose equal runs gave 5.7 to 10.0 s: rows take the same GETs and rounds as they did. For the same reason, 3.6 s does not show that the tier does harm.

- **Scans cost about seven cores,** and the threads for large queries hold only half of that. The rest runs in front.
- **Removing them is not enough.** With eight cores free, the slowest pages still take 13 to 25 rounds and 0.9 to 5 CPU-seconds.
- **The tier and the disk's cache buy rounds.** Without them a look-up of an id takes 4.8 rounds in place of 2.9, and a query of the last minute 4.6 in place of 1.8.
- **Two queries compute for seconds on one thread.** The slowest spans of all services, with no filter, took 3.7 CPU-seconds. One operation's count by service took 2.2 to 2.5, for 3,827 blocks of rollups.
- **Six of the idle cluster's ten slowest queries search for traces,** in 11 to 18 rounds and 1,150 to 1,700 GETs.
- **Half of the catalog threads' 1.4 cores is not the catalog.** An administrator's request for a node's status starts a listing of the whole bucket, to report its size. The benchmark asks each node once, and the listings took 0.6 cores, which are counted above as moving bytes. They are not repeated soon, so a cluster that has been running does not pay this.
