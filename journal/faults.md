# Faults

**Problem.** Show that the [guarantees](../docs/guarantees.md) hold, on real processes and real machines, and fix what does not.
Every run is below, failed ones too. Commands are arguments of `stratum-lab check`. Unless stated, runs had a virtual machine of
8 cores, alone or with one or two others. Those are not steady: one fixed loop did between 289 and 409 rounds in successive 5 s on an idle one.

| build | is the commit | and has |
|---|---|---|
| A | e096790, "Record the baseline" | no indexes or rollups |
| B | 1b36b2f, "Index ids, roll up counts, and remember partial aggregates", before it landed | with switches for the bugs and the experiments, never landed |
| C | 7336746, "Keep freed pages briefly before keeping none", or the next, before they landed | fixes 1 to 4; no shared scans |
| D | 5ca3374, "Answer SQL by its deadline even when the query threads are starved", before it landed | every fix; shared scans, but not the runtime filter for joins |
| E | ed64328, "Record the first runs against ClickHouse" | all of these |
| F | c1b9843, "Pass in how long a peer is waited for, so that tests of other faults never take a parcel back" | opening new objects from the change feed too |
| G | 7480723, "Record the check of the last fixes" | nothing more that bears on these runs |
| H | ef84a02, "Have the kernel drop refused bodies instead of copying them", before it landed | also "Let the leader's caches follow the catalog's live tables" |
| I | 33c5027, "Give back the scraps of freed memory near the limit" | all of these |
| J | 5f1c804, "Wait for room on the network in a task, so that a scan which pauses its opens cannot hold it" | its other runs are in [checker.md](checker.md) and [overload.md](overload.md) |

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
| G | the same with `--seed 3`, on 32 cores at a load average of up to 100 | 0 | 41.7M | 41,226 | **failed** `PartialOnRequest`, once; at most 821 MiB |
| H | the same, alongside | 0 | 41.7M | 41,067 | **failed** `PartialOnRequest`, 9 times; at most 820 MiB |
| I | the same, stopped after 42 minutes for want of time | 0 | 30M | | not judged; its 6 partial answers would have **failed** it |
| J | the same with `--seed 4`, alone on its machine | 0 | 41.4M | 41,364 | **failed** `LevelMemory` only: 58 MiB more, where 51 are allowed; at most 715 MiB |

**Real machines** were three servers, two compactors, the S3 stand-in on a disk, and the checker, each on its own. The 107 faults
were partitions (between nodes and from the bucket, one-way too), power losses that dropped unsynced writes, kills and pauses of the leader,
lossy links, clocks three weeks ahead, and four machines destroyed: every server in turn, each replaced by an empty one, and
a compactor for good. Four more partitions are not counted: one could not be set up, and three cut off a machine that was down.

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
3. **Queries starved acks**, and **purging cost a tenth of the writes**: see [overload.md](overload.md).
4. **A retry on another node judged `partial_success` afresh**, so a record just over a day ahead could be reported as stored when it
   was not. The catalog now keeps the verdict with each id, for 4 bytes.
5. **A request could hold 2 MiB that nobody had charged.** The end-to-end test of 400 senders had failed once in 14 runs. Beside
   busy loops it failed 2 times in 107, at 522 and 649 MiB of 512. The earlier guess was freed pages. In fact each request set aside
   4 MiB on the word of `Content-Length`, and its first byte made a huge page resident: 400 requests of one byte took a node to 857 MiB.
   A buffer now grows only as far as it is charged: 66 MiB, and 91 runs of 91 passed. My first test of this passed
   without the fix, since its requests were refused for their `Host`; it now checks that they are still waiting.
6. **The lab took ports below 32,768 to be safe**, but these machines lend 16,384 and up to outgoing connections, and a restarted
   node found its port taken. It now reads the range.
7. **A node that was exiting answered a query with a 500**, once in 1,303 faults (seed 907 on e1dc23f). It shut down the threads of queries before those of its listeners,
   which reported the cancelled task as a bug. Sorting each such error would have left every other half-stopped state, so now nothing is shut down: the process ends, as in a crash.
8. **Snapshots a tenth of a second old were called expired** (seed 922 on b4cf057, which had passed on the build before). A leader wrote nothing for 10 s, which was the checker's whole
   window for reading again, while its clock ran on. Its successor's clock began at the last write. A node then dated the successor's versions by the old leader's last heartbeat.
   A heartbeat now dates only the versions that it knew. With the default lifetimes the stall would have had to last 11 minutes. The simulation had never shown it, probably because
   there a node takes in a state and its heartbeat in one step. So only a unit test of the rule holds the fix.

## The soak

**None of the five soaks of an hour above passed.** One of 32 minutes did, on a build between F and G: 21.9M records and 22,053 answers.
Median MiB of 1,024 in each tenth:

| | | | | | | | | | | |
|---|---|---|---|---|---|---|---|---|---|---|
| A, leader | 349 | 445 | 482 | 476 | 477 | 496 | 522 | 542 | 541 | 549 |
| A, a follower like it | 335 | 442 | 490 | 475 | 467 | 478 | 483 | 506 | 535 | 512 |
| B, leader | 330 | 420 | 550 | 627 | 613 | 642 | 653 | 644 | 669 | 706 |
| B, a follower like it | 319 | 467 | 547 | 590 | 627 | 648 | 641 | 626 | 650 | 642 |
| G, leader | 340 | 455 | 468 | 539 | 578 | 608 | 599 | 618 | 636 | 621 |
| G, a follower like it | 332 | 442 | 449 | 481 | 547 | 591 | 572 | 589 | 614 | 607 |
| G, the follower without a cache | 279 | 390 | 422 | 460 | 480 | 484 | 517 | 535 | 557 | 582 |
| H, leader, without a cache | 276 | 371 | 431 | 480 | 509 | 529 | 550 | 571 | 564 | 553 |
| H, a follower | 320 | 455 | 475 | 517 | 538 | 620 | 600 | 619 | 638 | 626 |
| H, another, its allocator changed after 36 minutes | 329 | 378 | 424 | 467 | 533 | 574 | **445** | **449** | **463** | **463** |
| I, leader, stopped after 42 minutes | 343 | 483 | 488 | 509 | 515 | 554 | 542 | | | |
| I, a follower like it | 337 | 429 | 491 | 493 | 491 | 530 | 560 | | | |
| J, leader | 354 | 417 | 501 | 499 | 503 | 505 | 505 | 523 | 552 | 580 |
| J, a follower like it | 345 | 420 | 488 | 504 | 508 | 507 | 516 | 527 | 574 | 588 |
| J, the follower without a cache | 287 | 359 | 450 | 476 | 479 | 491 | 501 | 494 | 512 | 543 |

**Much of the creep is the allocator's.** G's leader would pass `LevelMemory` (602 MiB in the middle fifth, 628 in the last), but every server
crept, even the one that neither led nor cached, and each burst of wide scans left it a step higher. mimalloc gives back only huge pages that are
wholly free, whatever its delay. With a debugger I told a running follower of H to give back pieces of 64 KiB too, and its heap fell from 481 MiB to 328 in 8 s.

| option | verdict |
|---|---|
| pieces of 64 KiB always | Not built. It breaks up every huge page, and ingest without those ran at 171,000 records per CPU-second against 236,000 ([ingest.md](ingest.md)) |
| **one such sweep every 30 s, only near the limit** | Kept (`stratum/src/allocator.rs`). A node with room keeps its scraps, so its size still rises until it is near the limit. [overload.md](overload.md) has the cost |

The sweep lowers the line and does not flatten it. I's leader stood 54 to 63 MiB under G's in the fifth to seventh tenths, but rose by 54 from the third to the seventh, where G's rose by 131.
Near the end, 60 MiB or so of scraps came back between two sweeps. What else grows was not measured; the caches that fill with the store's size are bounded.
H's follower, which gave back small pieces all the time, was the flattest, so that is the thing to try next, at a price in overload.

**J was level for half an hour and then rose, on all three servers alike.** So it is not leading that grows. The level stretch lies just under 512 MiB, where sweeping begins,
so the sweep may have hidden a steady rise until it had nothing left to give back. That was so: [level-memory.md](level-memory.md) found what rose, and has the soaks that passed.

**My first suspect was the leader's own state,** and it was at most the 30 MiB or so between leader and follower. Claims, the membership, key locks, the
timeline, removed entries, metrics' labels and a query node's maps are all pruned or bounded. SlateDB's caches were bounded, but badly: they kept every
table ever flushed until 32 MiB and an eighth of `--memory` were full, and charged a tiny filter only its own bytes. Now entries are not cached, a table
leaves with its merge, and each piece is charged 512 bytes more. That was found by reading, and no soak was long enough to measure it.

**A partial answer at its deadline was what the documents promised** ([no longer](starved.md)). With `allow_partial` a query goes on "without files that are lost or late"
([interface.md](../docs/interface.md)): scans stop at four fifths of the timeout, and the answer says so. All of A's 131, G's one and H's 9 had allowed it, and had run for
4 s of their 5 or more. G's was an hour-wide count by an attribute, on the node without a cache. Six of H's came within 5 s, when another soak on the same machine stalled too.
The checker is stricter than the promise: it allows no partial answer before the first fault, though it passes the 504 that the same query would have got without
`allow_partial`. So on a busy machine a soak can fail for being slow. These runs count as failed, and the check was not changed for them.

A's other failures were 55 spills onto a full disk (1), and two reads of a snapshot at the very moment of its expiry. Those got the catalog's 503,
"about to expire", which the checker allows only under a fault. It now waits out that margin and answers 410.
B ended with a compaction backlog of 3 that three idle minutes did not clear. I did not find out why; G and H settled.

## The cache's threads

One mixed run (seed 863) took a node to 957 MiB after an overload. I ran it again and got 788, but saw 38 and 59 threads of writes on the nodes with a cache, and 21 on
the one without. The cache had been opened on the runtime of writes, so each read of its disk could start a thread there, and the allocator keeps pages for every busy thread.
It is now opened on that of transfers. The same seed then reached 772 MiB, which proves nothing: **the cause of the 957 is not known.**
