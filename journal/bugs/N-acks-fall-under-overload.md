# N: Under fivefold overload, acks fall to 54 to 76% of their peak

- **State:** partly fixed
- **Test:** in `dedup`, `index::tests::archiving::commits_are_not_refused_while_segments_are_merged`, `what_is_archived_during_a_merge_outlasts_sweeps_failed_writes_and_takeovers` and `a_full_memtable_is_archived_in_a_few_turns`, and
  `selection::tests::a_batch_is_kept_whole_only_where_taking_its_requests_in_turn_would_keep_it`; `catalog::tests::intake::a_commit_that_waits_for_the_archiver_is_not_sent_over_and_over`;
  `ingest::tests::a_node_that_refuses_most_writes_makes_fewer_files` and `pressure::tests::a_swamped_node_stays_so_while_it_waits_for_a_busy_leader`;
  `runtimes::tests::decoding_and_encoding_rank_below_the_catalog`. The rate itself is held by `stratum-lab check --scenario overload --duration 60s`

## How it showed
The fixes since e3ae1b8 caused it. The promise is 80%. Each build ran the five seeds side by side on an otherwise idle machine, once. The servers of a run share one core. Thousands of records a second:

| seed | e3ae1b8: peak | under overload | 85d7cb6: peak | under overload | share |
|---|--:|--:|--:|--:|--:|
| 11040 | 256 | 318 | 179 | 132 | 74% |
| 11041 | 298 | 382 | 203 | 110 | 54% |
| 12040 | 291 | 310 | 190 | 116 | 61% |
| 12070 | 267 | 378 | 175 | 123 | 70% |
| 13004 | 295 | 379 | 164 | 124 | 76% |

No other promise broke: no record was lost or doubled, refusals were retryable, and no node passed its memory.

## Cause
e3ae1b8 turned the ids of records off at a high rate ([E02](fixed/E02-cut-retries-on-a-busy-cluster.md)). With them on, the leader needs a fifth of the core, mostly in two serial tasks: the one that writes the catalog, and the one that archives ids.
The nodes' counters and their threads' times, taken every 5 s, showed that neither got it.

1. **The catalog's threads were equals among some thirty that decode and encode.** The leader wrote 0.4 versions a second, where it had written 5. Acks took up to 10 s, and clients gave up and sent again what was stored: at times half of all records.
2. **The memtable of ids was not archived while segments were merged,** and one merge took 15 s. After 5 to 10 s the memtable was full, and *no* commit was taken until the merge ended: twice in one run, for over 5 s each.
3. **That fed itself.** Each refused commit came again four times a second with all its ids, on the archiver's threads. And the archiver yielded to them after every thousand ids.
4. **Refusing costs about an eighth of the core,** and leaving out bloom filters no longer makes up for that, since they are now only 3%.

The SHA-256 of uploads is 2% of the core, at the peak and in overload alike. Nearly all refusals came before a body was read, and under one file in thirty was discarded.

## Fix
1. Decoding and encoding have threads of their own, at niceness 5: below the catalog and the connections, and above queries and merges.
2. A merge stops after each segment that it writes, and archives the memtable if that is due.
3. A commit waits up to 3 s at the leader for room, instead of being refused. The ids that wait there [are bounded](U11-floods-and-unfinished-bodies.md). The archiver yields after 32,768 ids.
4. A node that refuses most writes gathers each batch for half a second, and so makes 7 to 15 files a second where it made 40. It judges that over 2 s, which is how long refused clients stay away.
5. Such a batch nearly always has a retry in it. Once that is answered and taken out, the rest no longer take the slow path of `Selection::of`, which was about 3% of the core.
6. Once it has begun, the gathering of fix 4 goes on while most writes are refused, and any of them meets busy cores. A busy leader commits in bursts, and between them a node has little to compute, which used to end it.

Every run follows, in order. The checker, its bucket and the compactors had four cores, one of which the servers shared. Other work kept the machine's other cores at a load of 200 to 500.
Rates are thousands of records a second. A run with `--settle 1s` ends before the bucket is tidy, so it says nothing of `NoOrphans` and `Settles`.

| build | seed | peak | under overload | share | |
|---|---|--:|--:|--:|---|
| 62a37f9 | 11041 | 122 | 92 | **76%** | `--settle 1s`, under `perf` |
| fixes 1 and 3 | 11041, 12040 | | | | Three tries at each were given up: two for a line of debugging that deadlocked, and one because the bucket was on the busy cores |
| | 11041 | 202 | 163 | 81% | `--settle 1s`, under `perf` |
| the same, at niceness 10 and 17 | 11041 | 231 | 157 | **68%** | `--settle 1s` |
| fixes 1 to 4 | 11041 | 72 | 152 | 211% | Says nothing: for the first 55 s the servers had only half of their core |
| | 11040 | 184 | 181 | 98% | `--settle 1s`, under `perf` |
| | 11041 | 192 | 185 | 96% | |
| | 12040 | 224 | 180 | 81% | |
| | 12070 | 209 | 163 | **78%** | This led to fix 5 |
| | 13004 | 180 | 185 | 103% | |
| all five, each with `--settle 1s` | 12070 | 179 | 181 | 101% | |
| | 12040 | 185 | 189 | 102% | |
| | 14001 | 199 | 184 | 92% | |
| | 11040 | 220 | 179 | 82% | |
| | 14002 | 214 | 173 | 81% | |
| | 11041 | 198 | 187 | 94% | |
| be38df1: all five, merged with other fixes | not recorded | | | **72%** | Failed. A test suite was sharing the servers' core. Its rates were not recorded |
| 5c287dd: all six, with default flags | 11040 | 167 | 172 | 103% | |
| | 11041 | 181 | 185 | 102% | |
| | 12040 | 203 | 187 | 92% | |
| | 12070 | 197 | 179 | 91% | |
| | 13004 | 187 | 189 | 101% | |
| | 15001 | 207 | 182 | 88% | |
| | 15002 | 217 | 182 | 84% | |

No other promise broke, and no node passed its memory. Fix 5 can explain only a few points. The shares differ mostly by their peaks, each of which is the best 7.5 s of a core whose speed wanders by a fifth.

The last seven were chosen beforehand and run once each, in turn, while the other 28 cores had a load of 60 to 150. Each kept every promise, `NoOrphans` and `Settles` too, and no node passed 847 MiB of its 1,024.
They do not show that fix 6 helps: the rate under overload is what it was with five. Nor was the run of 72% repeated with a shared core, so it is not known whether that alone explains it.
Any runs that were made while fix 6 was written went unrecorded.

## Cost
Other programs on the same cores now outrank a node's decoding and encoding, and its queries and merges get more beside them than they did. While a node refuses most writes, an ack waits up to half a second longer for its batch.
The peak is still a third below that of e3ae1b8, which is what the ids cost.
By fix 6, files stay without bloom filters for as long as a node that was swamped goes on refusing most writes and is ever busy, even if a slow bucket has become the cause.

## Still open
The margin is small. Under overload the last seven runs acked 172,000 to 189,000 a second whatever their peak, so a peak of about 230,000 would fail, and ones of 217,000 and 224,000 have been seen. On 646a48f [seven more runs](../lab-runs.md) passed, at 82 to 105%. No run was made on an idle machine, or of an overload longer than a minute.
On eb3ed82 two of three runs **failed**, at 72% and 79%, on a machine whose other cores were full. [Eight runs that compared it with 3207f60](../lab-runs.md#the-last-fixes) showed no difference.
A node that is started at a niceness of 9 or more has no room for the order of fix 1.

### Where the rest goes
Two runs of 08b98cd, at a load of about 100, had their servers' threads timed every 5 s. Seed 64019 **failed**, with 134,000 of a peak of 178,000. Seed 64021 passed, with 145,000 of 107,000.

| | at the peak | under overload |
|---|--:|--:|
| the share of the core that the servers had | 67 to 97% | 92 to 97% |
| of their time, the threads of connections, which refuse | 12 to 23% | 20 to 34% |
| the catalog's threads | 17 to 28% | 17 to 31% |
| the middle ack, in the failed run | 0.6 to 4.3 s | 4.7 to 7.1 s, and some pass the client's 10 s |
| thousands of records a second that were repeats | up to 4 | up to 12 |

So the core is never idle, and the catalog is not starved. To refuse four requests in five takes 10 to 15 more points of it, and clients that gave up take a few more. That leaves little over 80% where the core's speed is steady.
It is not steady: the two peaks, of one build and minutes apart, differ by two thirds. What is left to try is to make refusals cheaper still, and [the ways not to read their bodies](../overload.md#what-a-refusal-costs) were turned down.

**No test in `make test` can show it.** Every step is right, and only the ratio of two processor times is at fault. A paused clock counts no processor time. With a real one the same build passes or fails by the machine's state, so a test that was expected to fail would itself fail the build at times.

## Review
A second engineer made the last seven runs, and undid or broke each of these in turn:

| planted | caught by |
|---|---|
| Fix 6 undone | `a_swamped_node_stays_so_…` |
| Decoding stays at the niceness of a node that is started below zero | Only a test that was itself run at -15. So `they_rank_so_…` was added, which needs no privilege |
| Fix 2 undone | `commits_are_not_refused_…` |
| A merge forgets the segments that were archived during it | That test, and `what_is_archived_during_a_merge_…` |
| Archiving during a merge sweeps, which can delete the merge's own output | `what_is_archived_during_a_merge_…` alone |
| Fix 5 undone; or its shortcut taken though an id is stored | `a_batch_is_kept_whole_…` |

Fixes 3 and 4 were not undone.

## After queries lost their niceness
a7cdaa3e has [that change](fixed/KN60-busy-programs-starve-queries.md), and the cheaper refusals of 265b2a64. Five runs side by side on an otherwise idle machine, fully optimised, with `--settle 1s`, which breaks `NoOrphans` in each:

| seed | 8410 | 8411 | 8412 | 8413 | 8414 |
|---|--:|--:|--:|--:|--:|
| thousands a second: peak | 112 | 128 | 113 | 108 | 103 |
| under overload | 116 | 104 | 119 | 109 | 113 |
| share | 103% | 81% | 105% | 101% | 109% |

e4404e80 had 102% and 95% in its two whole runs. One margin is thin, so this stays open.

On a machine at a load of 30 to 155, e4404e80 **failed** at 56%. Lightly optimised builds of the change had 117%, and **failed** at 19% and 30% as the load tripled after their peaks.

**Seed 8413 broke `HonestCause`,** and so did three of those four runs, that of e4404e80 among them. The one that was read was a 503 for a trace, from a node that could not confirm its snapshot while the cluster was only overloaded. It was not looked into then, and is [now fixed](fixed/N-a-stale-look-up-is-a-503-at-once.md).

## After large queries lost theirs
c766d504, lightly optimised, on four cores of a machine that was not idle. One run after another, each with `--duration 60s`:

| seed | 8431 | 8432 | 8433 |
|---|--:|--:|--:|
| the machine's load, from its start to its end | 12 to 52 | 52 to 76 | 76 to 190 |
| thousands a second: peak | 82 | 75 | 89 |
| under overload | 74 | 87 | 40 |
| share | 90% | 116% | **45%** |

The third **failed** `OverloadRate`, and no other promise broke in any. Decoding and encoding rank below other programs, so a load that rises after the peak lowers the share. That fits, but was not shown to be the cause.
Fully optimised and on idle cores, [six runs of 9eff9212](../cost-of-fixes.md#from-46e06746-to-9eff9212) had 73 to 105%, and **two failed**. In turn with them, 46e06746 had 75 to 116%, and one failed. So a busy machine is not the only cause.

Beside those runs, `failover` passed with seeds 8451 and 8452, and `sickness` with 8461 and 8463. With 8462 it **failed** `PassesOn`, while the load went from 83 to 233:
one count of 108, asked 2 s after its node had lost the bucket, got a 504 at 5 s. Its cause was not found.

**A flood of large retries (KN61).** [The storm with 8M records in flight for each sender](../admission.md#a-storm-at-half-of-the-capacity) was run once more, with `--records 1M`. This time every sender got all its acks, after over 65,000 failed attempts.
The run was cut off at 340 s, after that and before its report, with a compaction backlog of 704. So the flood drains, but what its refusals cost was not measured.

## After the debt was counted from the ack
Release 0.4, fully optimised and on eight cores of its own, **failed** with seed 11001, at 72%. A lightly optimised build with [the new control](../storm-control.md) passed with that seed, at 80,000 of a peak of 67,000 a second, on a busy machine.
That shows no cure: the debt plays no part in this scenario, and a slower build spends less of its core on refusals. It stays open.
