# Faults

**Problem.** Show that the [guarantees](../docs/guarantees.md) hold, on real processes and real machines, and fix what does not.
Every run is below, failed ones too. Commands are arguments of `stratum-lab check`. Unless stated, runs had a virtual machine of
8 cores, alone or with one or two others. Those are not steady: one fixed loop did between 289 and 409 rounds in successive 5 s on an idle one.

| build | is the commit | and has |
|---|---|---|
| A | e096790, "Record the baseline" | no indexes or rollups |
| B | 1b36b2f, "Index ids, roll up counts, and remember partial aggregates", before it landed | with switches for the bugs and the experiments, never landed |
| C | 7336746, "Keep freed pages briefly before keeping none", or the next, before they landed | fixes 1 to 4; no shared scans |
| D | 5ca3374, "Answer SQL by its deadline even when the query threads are starved", before it landed | every fix; shared scans, but not the sieve for joins |
| E | ed64328, "Record the first runs against ClickHouse" | all of these |
| F | c1b9843, "Pass in how long a peer is waited for, so that tests of other faults never take a parcel back" | opening new objects from the change feed too |

## The runs

No record was lost or doubled, and no answer was wrong, in any run without a bug put in on purpose.

| build | command | faults | acked records | answers | result |
|---|---|---|---|---|---|
| A | `--faults 90`, seeds 1 to 12 | 1,041 | 168.8M | 58,460 | **6 failed** `QueryStatus` (1) |
| B | `--seed 101 --faults 42` beside 40 busy loops, three variants | | | | **all failed** `NoOrphans` (2); A passed |
| C | `--faults 90`, seeds 21 to 32 | 1,027 | 192.5M | 59,960 | **seed 30 failed** `Recovers` (6) |
| D | the same, seed 30 | 90 | 16.6M | 4,884 | passed |
| D | the same, seeds 61 to 72 | 1,080 | 189.6M | 61,576 | passed; each of 28 kinds 36 times or more; at most 790 of 1,024 MiB |
| E | the same, seeds 81 to 92 | 1,079 | 189.1M | 62,409 | passed; each kind 36 times or more; at most 725 MiB |
| F | `--faults 56`, seeds 111 to 118, 120, 121, 123 and 124 | 672 | 121.1M | 37,079 | passed |
| C | SeaweedFS 4.48: `--s3-endpoint … --seed 41 --runs 2 --faults 56` | | | | **did not start** (6) |
| C | the same seeds, started apart | 112 | 23.1M | 7,403 | passed |
| D | the same command | 112 | 20.8M | 7,249 | passed |
| E | the same, seeds 43 and 44 | 112 | 16.7M | 6,384 | passed |
| C | real machines: `--nodes … --duration 18m --rate 16000` | 107 | 16.2M | 9,703 | passed |
| E | the same for 7 minutes at 28,000, every scan shared, none destroyed | 47 | 11.1M | 4,133 | passed |
| A | `--scenario failover --faults 15` | 15 | 1.3M | 975 | passed: acks back 4.1 to 4.5 s after a kill, 1.7 to 2.7 s after SIGTERM |
| C | the same with `--rate 150000 --memory 4GiB` | 15 | 11.8M | 1,062 | passed: 4.2 to 4.4 s, and 1.3 to 2.1 s |
| E | the same | 15 | 12.1M | 1,097 | passed: 4.3 to 4.4 s, and 1.6 to 2.1 s |
| A | `--scenario outage --duration 10m` | 1 | 0.3M | 139 | passed: at most 240 MiB |
| E | the same | 1 | 0.3M | 145 | passed: at most 282 MiB |
| A | `--scenario soak --duration 1h`, on 4 cores | 0 | 41.2M | 40,116 | **failed** `QueryStatus` and `PartialOnRequest` |
| B | the same with `--seed 2`, without the switches or hedging | 0 | 41.9M | 41,586 | **failed** `NoOrphans` (2) only; at most 847 MiB |

**Real machines** were three servers, two compactors, the S3 stand-in on a disk, and the checker, each on its own. The 107 faults
were partitions (between nodes and from the bucket, one-way too), power losses that dropped unsynced writes, kills and pauses of the leader,
lossy links, clocks three weeks ahead, and four machines destroyed: every server in turn, each replaced by an empty one, and
a compactor for good. Four more partitions are not counted: one could not be set up, and three cut off a machine that was down.

**The hour's soak has not passed, and has not been run on a build with the fixes.** A soak of 32 minutes on a late build did pass: 21.9M records, 22,053 answers,
and a leader that grew from 288 MiB to 562 and then stayed between 568 and 574 for the last three tenths. For the two of an hour, median MiB of 1,024 in each tenth of the first 58 minutes:

| | | | | | | | | | | |
|---|---|---|---|---|---|---|---|---|---|---|
| A, leader | 349 | 445 | 482 | 476 | 477 | 496 | 522 | 542 | 541 | 549 |
| A, a follower like it | 335 | 442 | 490 | 475 | 467 | 478 | 483 | 506 | 535 | 512 |
| B, leader | 330 | 420 | 550 | 627 | 613 | 642 | 653 | 644 | 669 | 706 |
| B, a follower like it | 319 | 467 | 547 | 590 | 627 | 648 | 641 | 626 | 650 | 642 |

The leader stays within 64 MiB of a follower, but is not flat: both creep up as their queries cover more rows, and an hour does not
rule out a slow leak. A's failures were 55 spills onto a full disk (1), and two more things, the first still open:

- 131 answers were partial with no fault in force. All had allowed it and had run for 4 s of their 5; B, with indexes, had none. The
  checker knows of no such cause, and was left as it is.
- Two reads of a snapshot at the very moment of its expiry got the catalog's 503, "about to expire", which the checker allows only under
  a fault. It now waits out that margin and answers 410.

B also ended with a compaction backlog of 3 that three idle minutes did not clear. I did not find out why.

## Can the checker fail?

Each bug was switched on alone in build B, under `--alone --faults 8 --kinds
kill-leader,kill-all,store-lost-replies,twin-requests,big-swap,lost-file,flipped-bytes`. With none, only `NoOrphans` failed (2); it is left out here.

| bug | violations |
|---|---|
| the leader tells outcomes before its write is durable | `Fresh` 387, `ExactCounts` 64, `Distinct` 2 |
| no duplicate check | `Once` 1,341, `ExactCounts` 123 |
| a swap removes its inputs, then adds its outputs | `Durable` 144, `Fresh` 28, `ExactCounts` 19, `OneSnapshot` 15, and two more |
| a replaced file is deleted at once | `FilesOutliveReaders` 44, `QueryStatus` 9 |
| an unreadable file is skipped | **none**: both damages had struck files that no query then failed on, even without the bug |
| the same, under `--alone --faults 24 --kinds lost-file,flipped-bytes` | `Durable` 857, `OneSnapshot` 34, `ExactCounts` 2, `Fresh` 1 |

Without the bug, 10 of those 24 damages made a query fail, each naming the file. So a short run can miss this bug.

## What was wrong

1. **A spill onto a full disk was a 400**, which blames the query. Arrow's writer wraps the disk's error in its own. Now a 503.
2. **The status call counted indexes and rollups as `files`.** The checker, a query's `files_total` and the tests all mean data
   files. The bytes matched exactly, so nothing had leaked. The server changed, not the check.
3. **Queries starved acks**, and **purging cost a tenth of the writes**: see below.
4. **A retry on another node judged `partial_success` afresh**, so a record just over a day ahead could be reported as stored when it
   was not. The catalog now keeps the verdict with each id, for 4 bytes.
5. **A request could hold 2 MiB that nobody had charged.** The end-to-end test of 400 senders had failed once in 14 runs. Beside
   busy loops it failed 2 times in 107, at 522 and 649 MiB of 512. The earlier guess was freed pages. In fact each request set aside
   4 MiB on the word of `Content-Length`, and its first byte made a huge page resident: 400 requests of one byte took a node to 857 MiB.
   A buffer now grows only as far as it is charged: 66 MiB, and 91 runs of 91 passed. My first test of this passed
   without the fix, since its requests were refused for their `Host`; it now checks that they are still waiting.
6. **The lab took ports below 32,768 to be safe**, but these machines lend 16,384 and up to outgoing connections, and a restarted
   node found its port taken. It now reads the range.

## Queries against acks

On quiet hardware overload was far worse than the 66% first seen: **36%** of the peak (build A). I expected the cost of reading refused bodies. But
the checker's queries go on meanwhile, over ever more rows, and in build B they had 29% of the core. A query's GETs also shared the threads and
connections of commits, and its call to the leader could open a connection that a later commit then waited on.

`--scenario overload --duration 60s --settle 1s` on build B, two at a time; the share of the peak in each run:

| queries' GETs | niceness of reads | freed pages near `--memory` | acked of peak |
|---|---|---|---|
| on the threads of writes | 0 | none kept | 60% |
| on their own | 0 | none kept; kept 100 ms | 64%; 67% |
| on their own | 5 | none kept; kept 100 or 500 ms; as usual | 81, 96%; 84, 87, 114%; 71% |
| on their own | 8 | none kept; kept 100 or 500 ms | 95, 101%; 73, 103, 109, 112% |
| **on their own** | **10** | none kept; **kept 100** or 500 ms | 81, 108%; 73, 90, 113% |

The machines' own wandering drowns most of that, so profiles chose (ten shorter runs under `perf`, 74% to 130%). In overload, reads took 23% of
the core at niceness 5, 10% at 8 and 6% at 10. The kernel took 24% for writes when no freed pages were kept, and 13 to 15% when they were kept for 100 ms, no more than with
no purging at all. Reading refused bodies is within that.

The builds that landed, under `--scenario overload --duration 60s`, one to a machine:

| build | acked of peak |
|---|---|
| C | 130%, 106%, **79%** |
| D | 96%, 90%, 87%, **78%**, and one machine lost; 30 s under `perf`: 88, 94, 106, 112% |
| E | 98%, 91%, 88% |

**So 80% is usual, but not shown for every run.** The peak is the best of three spells of 7.5 s, and these machines wander by more than
the margin. In four profiles of D, writes' own code had 80 to 83% of the core under overload. Steady hardware should settle it.

The price is that about 45% of the checker's queries time out in such a run, against 22% before, and that other programs on the same cores also outrank a
node's queries if it ingests. Switching the priority only under overload would be better, but a thread cannot get its priority back.
The end-to-end tests that need no outside tools passed beside 16 and 40 busy loops on 8 cores.

**The wedged node** of [checker.md](checker.md) did not come back, even on build A. The nearest I got was a node without a cache,
on one core shared with 60 busy loops, under 60 endless scans with a deadline of 5 s:

| build | ack p50 / p99 | slowest `/ready` | slowest 504 |
|---|---|---|---|
| A | 1.56 / 3.75 s | 1.69 s | 7.5 s |
| C | 0.36 / 0.96 s | 0.77 s | 17.1 s |
| E | 0.38 / 1.57 s | 0.98 s | 6.2 s |

A starved thread's timer is late too, so the deadline of SQL is now also kept on the threads of writes. That of search and Jaeger is not.
