# A benchmark at the true rate

**The problem.** The benchmarks asked while 25,000 records a second arrived. Kestrel sends 1.9M. Every query that ends now must read the rows that have no summary yet,
so the benchmark understated that work 76 times, and it is the part that an incident cares about. Writing 1.9M wide records a second takes about 40 cores, and the query
nodes need 24 more. The machine has 32.

The month behind it had faults of its own ([synthesised-past.md](synthesised-past.md)). Its summaries counted rows that were in no file, so rows were never asked of it, and
40 of 1,882 queries failed by opening a file that did not exist. That alone makes a p99 endless. The hour before the live records was empty, so the start of
"the last 15 minutes" cost nothing. And the compactor took some made-up entries, after which no first merge ran for five minutes.

[docs/benchmarks.md](../docs/benchmarks.md) says how to run it, and `crates/past/src/lib.rs` where each part is.

## Live records: record, then play

| option | |
|---|---|
| Write and query on several machines | The truth, and it needs no code. But nobody can run it after each change |
| Call the writers' functions on a schedule of our own | The schedule is then a second merge policy. It would not follow the real one, or the ingester, and could not write for another release |
| Run the real policy and merges in one process, on a simulated clock | Needs the compactor's insides made public, and has no ingester. It too knows one release only |
| Record quarters of the services at full speed, and play the four on top of each other | Real processes and real time. But every look-up would meet four times the indexes and summaries, and a flush would hold a quarter of the services |
| **Run the real cluster in slow motion, keep its objects and commits, and play those** | Chosen. Only the last was built |

A preloaded library (`clock.c`) makes every clock and timeout of the recording 2.5 times slower: the nodes', the senders' and the bucket's. The cluster is the one that the true rate
needs, eight writers of eight cores. It is whichever binary is named, so a change to flushes, merges or summaries is in the next recording, and an older release makes and reads its own store.

**Slow clocks alone would be too kind.** A merge that computes for 5 s would take 2 s by the cluster's clock. So the library also holds each of the writers' threads to 1/2.5 of a core, from a
profiling timer's signal. Time spent waiting for a core counts towards that. The leader is not held back: it works for each record's id, and at this rate would set the pace instead of the senders.

The recorder follows the catalog by confirmed snapshots, and keeps each new object. The player gives the objects new names, commits flushed files one by one as ingesters do, and makes the
swaps. So the change feed, arrivals and snapshots are real. A request's records are certain once the first snapshot that was asked for after its ack has been played, which is all that the oracle needs.

Records hold their times, so the benchmark always happens at 12:20 on one day. That also spares it midnight.

## The month: every counted row exists

| option | |
|---|---|
| One day's derived objects under 30 days' names, as before | A summary then counts rows that no file has. Any query that needs one of them fails or, with a stand-in file, is wrong |
| The same, with that day's rows encoded again for each day | 55 GB and an hour of CPU (computed), and bodies hold their own times |
| **Few real rows everywhere, and ballast for the catalog's size** | Chosen. The oracle got simpler: it sees each record once |

| rows that exist | of the true rate | records |
|---|--:|--:|
| the last 25 hours | 1/3,600 | 48M |
| the days before | 1/72,000 | 65M |
| ten seconds at each of 15 minutes, an hour, six hours, a day and a week ago | all | 95M |
| the median service's last 25 hours | all | 13M |

**A range's bounds are moved into those ten-second stretches.** An exact bound costs the rows of its period, and anywhere else that would be nearly none.

*Ballast* is one real data file for each signal, whose rows have expired, listed as often as the true month has files, with their times and services. A query that cannot rule an entry out pays to open it,
and finds nothing. Each is padded to a full file, and each index and summary is listed as 4,096 full parts. The merge policy then has no reason to touch them, and a test holds it to that.

## What it makes too cheap, and too dear

| too cheap | |
|---|---|
| a filter or a scan over a service's hours or day | **By far**, but for the median service. Its segments hold few templates, and ballast has no rows to read. Use `dense` |
| indexes, summaries and rollups of the month | Their number is true, but not their size. An older day's part has about a tenth of a true one's postings, and a rare term has few counts |
| an old edge | All ranges of one length share ten seconds of rows, which a cache can hold. In life they move on. A week back, summaries count by the minute, so a true edge is up to six times longer |
| ballast's footers | They are of one service |
| the leader | It is sent no ids, and shares no cores with writers. Acks are not measured here |
| the network | It is loopback. Each GET has S3's latency and 90 MB/s, but no node's link fills |
| the length | A minute and a half of live records. The hourly merges, and caches that fill slowly, are not seen |

| too dear | |
|---|---|
| the newest rows of a rare term | What the live minutes lack is scattered over the thin day, where in life it would be in the minutes before |
| a small `--scale` | Indexes and summaries have 4,096 parts whatever the share |

## What later changes must keep true

- The month is written by `month/writers.rs`, with this build's code. A new kind of derived object must be added there, or the month will lack it. One that an older release cannot read must be left out for that release.
- The player commits what the catalog lists, and no ids. Anything that a writer sends straight to query nodes is not recorded.
- A reader that trusts an entry's rows without opening its file would count ballast. The oracle would call that wrong.

## Wrong guesses

- I meant to keep the month's design and give its made-up files a stand-in. That turns each failure into a wrong answer, since the summaries still count the missing rows.
- The oracle took a histogram's step for whole seconds. The last minute has steps of 500 ms, and the first run called those answers wrong.
- The first recording at a tenth of the services ran beside compilers, and merged after 69 s: merges have the lowest priority on the machine. Such a recording now gets a warning.
