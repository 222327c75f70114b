# The checker

**Problem.** Say whether 100M records are each there exactly once, and whether every answer was exact, while faults make
it unknown what was stored. Do it from the documents alone, on under a core for each cluster.
[docs/checker.md](../docs/checker.md) says how to run it and what it cannot see.

## Design

**What to remember.** Keeping each record in a model would take gigabytes. Here a request is eight numbers, and its
records are a function of them. A census returns for each request a count, two checksums, and the number of rows whose
columns agree with each other. Labels repeat every 12 records, so the judge works out any `count(*)` in closed form.

**Requests in doubt.** An unacked request may or may not be in a snapshot. The options, weighed and not built:

| option | why not, or why |
| --- | --- |
| stop writing before each query | never tests a query beside a commit |
| accept any count between "acked" and "sent" | one request in flight hides a loss or a double of its own size |
| search for a subset that explains the count | exponential, and nearly any count has one |
| **ask the same snapshot, on any node, who is in it** | chosen: one small query, and counts become exact to the record |

A request seen in a snapshot must be in all later ones, and one missed in no earlier one, so every answer that names
requests constrains every other. Where the second question fails, that one answer falls back to bounds.

**Records without a time** land wherever a node's clock puts them. They get labels of their own and their own census.

**Partitions.** A node advertises one address, so a proxy in front of it cannot tell who is calling. Network namespaces
need root. The shim that was needed anyway for the clocks also gives each node its own loopback source address. A black
hole holds bytes and delivers them when it ends, as TCP does, which is what makes a very late write.

**Overload.** Offering five times what 32 cores can take is not possible from the same machine. The servers are confined
to one core meanwhile (peaks of 100,000 to 250,000 records/s, as a rule), and refused requests are offered again.

## Its own mistakes
- Four runs in one process ran out of its 20,000 file descriptors. Each run now has a process.
- With eight runs going, the machine ran out of ports for 80 s. The shim's `bind` took a port for each connection; it now
  leaves the choice to `connect`. Five runs since have not met it.
- In those 80 s a repair of flipped bytes could not connect, which it took for "already deleted", and so it blamed the
  server for damage that was still there. Only a 404 now means that.
- Damage nearly always overlapped another fault, which excuses any error: 81 faults tested "names the file" 0 times.
  It now strikes alone more often, and everything is read while it lasts.
- A peak measured with 96 writers was 150,000 records/s where the overload then acked 352,000, which would make 80% of it
  an empty test. The overload scenario now takes the best of three levels of concurrency.

## What it found on its first day
All on a 32-core machine shared with builds, at a load average of 30 to 220. No record was lost or doubled and no answer
was wrong in any run.

| run | faults | acked records | answers | result |
| --- | --- | --- | --- | --- |
| seeds 2 to 4 | 81 | 10.3M | 4,032 | two over `--memory` |
| seeds 101 to 107 | 317 | 54.8M | 20,995 | three passed, two did not recover, two broke off for want of ports |
| seed 201, SeaweedFS 4.48 | 2 rounds of each kind | 8.4M | 3,099 | passed |
| seeds 301 to 305 | 95 | 17.5M | 6,294 | passed |
| failover | 9 | 0.4M | 568 | passed: acks back in 4.2 to 4.6 s after a kill, 1.6 to 2.4 s after SIGTERM |
| 10-minute outage | 1 | 0.3M | 144 | passed: at most 255 MiB, and all nodes served 4.1 s after it ended |
| overload, 30 s | 1 | 11.1M | 617 | failed: 66% of the peak |

1. **Memory.** Under overload a node with `--memory 1GiB` reached 1,655 MiB. Fixed by "Charge a write's likely need before
   decoding it, and fit the threads to --memory"; the most seen since is 940 MiB.
2. **A node short of CPU stays wedged** (seeds 101 and 104; open when this was written). With no fault in force, the node
   without a cache failed `/ready` for 90 s, left most queries without a reply 8 s into a 5 s deadline, and acked few
   writes, while its two peers served. It began 40 s or more before the ports ran out. The load average was 150 to 220.
3. **The rate under overload** was 139,000 records/s against a peak of 211,000 (open). The machine's load went from 40 to
   100 between the two measurements, so this needs quiet cores to settle.

[overload.md](overload.md) takes up the two that were open. The server had no indexes or rollups yet, so the fault that damages them found nothing to strike, and is not counted.

## A second look

By someone who had written neither the checker nor the server, from the documents and without reading the server's code.

**Promises that nothing held under faults.** Four were added; [docs/checker.md](../docs/checker.md) lists the rest. The new
readers draw from random streams of their own, and run only in the mixed scenario, so old seeds keep their faults and load.

| promise | how | spoiled on purpose in a real history |
| --- | --- | --- |
| `ExactTail` | a cursor goes from node to node for 8 s, and all that it gave is one answer | a request left out of each of 31 tails: 31 violations; a line doubled: 31 |
| `ExactPages` | up to five pages, from any nodes, seconds apart | a line doubled in each of 77: 77; one left out: caught too |
| `ExactJoins` | one span joined with the logs of its trace | a line left out of each of 54: 54; doubled: 54 |
| `Settles` | the backlog is 0 at the end | by hand only. A [soak](faults.md) had ended on 3, and nothing objected |

Judging each reply of a tail alone would be simpler, but a request in flight at a boundary may fall on either side, and so could be
skipped by both. Over a whole tail only the two ends are in doubt, and a roll call settles the first.

**Every change to the fault tests since the checker landed.**

| change | as strict as before? |
| --- | --- |
| Describe the checker, and have it refuse a rig that cannot hurt | Stricter: two more ways to fail |
| Give each of the checker's runs a process, and ignore the status of a starting node | Yes. A run without a report fails, and a node that never finds a leader still breaks `Recovers` |
| Find the overload's peak at three levels of concurrency | Stricter: the best of three peaks, if over 10 s each and not 20, and four times the requests under way |
| Run the checker in the end-to-end tests, and make sure that damage is met | Stricter. It changed what seeds deal, in the commit that first fixed seeds 1 and 2 |
| Keep the checker's shim from using up the machine's ports, and never miss a failed repair | Stricter |
| Share large scans among the query nodes | **No; restored.** The node without a cache shared its scans, so its peers' caches hid damage. Under `--seed 511 --alone --faults 40 --kinds lost-file,flipped-bytes`, 5 damages made a query fail; with its scans kept on it, 19. Two nodes still share theirs |
| Index ids, roll up counts, and remember partial aggregates (`compaction.rs`) | **No; restored.** "Merged below 30 files" became 40 while the status counted indexes, and stayed when it no longer did. It passes at 30 |
| Set no memory aside on the word of Content-Length (`overload.rs`) | Stricter: one test more, the old one untouched. `faults.rs` never changed |
| Hedge slow GETs; count claimed files in the backlog (the merge policy's simulation) | **No.** Put back, "the backlog is empty while a merge runs" fails `any_workload_settles_with_every_row`. The fix went into the status, but the simulation now adds the running merges by itself, so it would pass without that fix. "Test that a claimed file counts in the backlog" has since added one in the catalog. A further review found it as strict for that cause, but narrower: it takes the claim by hand, so it would not notice a merge that let go of its claim early |
| How `bench` strikes a node | Unchanged, for nodes that it starts. With `--url`, a query moves on from any node that is silent for 3 s, struck or not. The wait counts and the silence is printed, but a node that hangs by itself was not a failure there. It now is, unless `--outside-faults` is given. `--check-one-in` spares answers only on request, and counts them |

**The runs.** No promise was broken in any.

| server | command | faults | acked records | answers |
| --- | --- | --- | --- | --- |
| "Name the chunk writer's file after it" | `--seed 501 --runs 2` | 56 | 11.0M | 4,033 |
| b5c5480, "Test that a claimed file counts in the backlog" | `--seed 601 --runs 12 --faults 90`, once, on 16 busy cores | 1,080 | 226.3M | 81,679 |
| 2ed318e, "Survive an absurd uptime in a leader's reply" | `--seed 701 --runs 4`, once | 112 | 21.3M | 7,290 |

In the campaign each of 28 kinds struck 36 times or more, and 26,157 queries failed or got no reply. It judged 1,290 tails,
3,747 paged searches, 4,270 joins and 25 errors for damage. No node passed 778 of its 1,024 MiB.
"Refuse CASE nested deep in conditions, and plain pages whose lengths do not add up" came later, and was only in the last run. The
timed scenarios and the soak were not repeated.

Judged while it still ran, seed 604 seemed to break `FilesOutliveReaders`. The checker had itself removed that file, and records a
fault only when it ends. Judge finished histories.

## A third look

Again by someone new, who listed 58 promises from the documents before opening the checker, and did not read the server's code.

**A fault that did nothing.** The first measurement of the cache's disk gave 0 bytes, in every run. Beside `--memory 1GiB` a server keeps
144 MiB of cache in memory, and the checker gave it 128. So every full, old or emptied cache disk above, and in [faults.md](faults.md), was a disk
that held nothing. The mixed scenario now gives 208 MiB, and is vacuous if no cache reaches its disk. (160 was a wrong guess, from a node with
every role.) The cache's files have no names, so an old or emptied disk still cannot touch them. One node's are therefore reached through `/proc`,
and have bytes flipped throughout; its log shows that it meets them.

**Added.** Each new client has a random stream of its own, so old seeds keep their faults and their old clients' choices. Each check was made to
fail, by spoiling every such answer in the history of seed 802:

| promise | how | spoiled | caught |
| --- | --- | --- | --- |
| `Isolated` | a second tenant with the same tokens, trace ids, idempotency keys and at times bytes, judged as the first; a third who never writes | 148 answers swapped for the first tenant's; 176 with a file in `stats` | 212, since false answers discredit others; 176 |
| `KeysHold` | no key, a forged one, or the wrong scope; a write that got through would also be an invented record | 412 let in | 412 |
| `ExactWideJoins` | inner, left, semi and anti joins of up to a minute of logs and spans: half gave over 2,600 rows in seed 804, and one 750,000 | 96 with a row more; with a line less | 96; 96 |
| `EveryRoute` | the same questions over Flight SQL, Jaeger's version 3, the histogram and values | 156, 28, 45 and 47, each a line or a count short | 143, 28, 38 and 45. Requests in doubt leave some answers room |
| the same | a token with a range from `now` | nothing: "Fix: a search took `now` from the node's clock, however wrong" was a real bug | 15 before that fix, none after |
| `ExactLookups` | `LIKE`, `ILIKE` and `regexp_like` across two words | 28 emptied | 28 |
| `Verified` | `stratum verify` fetches every live name, and the bucket has as many of each kind | an index more | 1 |
| `CacheBound` | the disk's use, each second | 19 s over | caught |
| `LevelMemory` | the last fifth of a soak against the middle one | a made-up history only | caught |

A second tenant is a second set of the same clients, whose events go into the same history and through the same judge. A tenant's mark in each
record would have been less code, but shows only a leak, and not one tenant's request being taken for a retry of the other's.

A wide join's answer has a line for each batch of logs. At most three batches of spans share its traces, so the judge tries each choice of those in doubt.

The limit for level memory, 5% of `--memory`, was fixed before the last soak began, but after reading the two old ones in [faults.md](faults.md). They were
called "not flat" there, and grew by about 60 MiB over that span (computed from their tenths), so both would fail.

**Runs while it was written,** at a load average of 40 to 100. `z` is the server before the changes above.

| server | seeds | faults | acked records | result |
| --- | --- | --- | --- | --- |
| `z` | 801 to 807, 811 to 814, with an empty cache disk. 806 only recorded, and 807 was on SeaweedFS | 275 | 56.4M | passed |
| `z` | 821 to 824 | 100 | 17.7M | passed |
| an unlanded build | 831 to 833 | 168 | 24.5M | passed |
| `z` | 841, clocks only | 12 | 1.2M | passed, wrongly: its one clock that was ahead on a server met no search for a record that was due, and a range with no end hides one that is behind. The range now ends at `now` |
| `z` | 842, clocks only | 12 | 1.1M | **failed** `ExactLookups`, for the bug above |
| with that fix | 842 | 12 | 1.1M | passed |
| 2e91728, "Give examples that find something in the demo…" | 851 to 853 | 84 | 10.8M | **852 failed** `ExactLookups`: see below |
| 9bb5734, with shared joins | 861 to 864 | 112 | 19.7M | passed, but one node reached 957 of 1,024 MiB |

**A wrong answer.** In seed 852 a node that had just restarted, with its clock a week ahead, answered two searches of the last hour with an empty 200. It
had found no leader yet, and took `now` from its own clock. Fixed by "Fix: a node that had found no leader yet took a search's `now` from its own clock".

Several overloads in these runs counted no ack at all in their 4.5 s. In the one that I traced, seed 804, acks stopped for 7 s and then 653 came within one:
what had been let in finished together, at about the usual rate. No promise limits an ack's wait.

### The last check

Seeds were chosen beforehand, and each was run once. The first build was replaced after nine minutes, for a deadlock that a reader of the code had
found and the checker had not, so the campaign was stopped and begun again with new seeds.

| server | command | faults | acked records | answers | result |
| --- | --- | --- | --- | --- | --- |
| 0d34a5a | `--faults 90`, seeds 901 to 909, and 911 to 913 with `--fan-out-above 16MiB` | 913 | 159.6M | | stopped. **903 failed** `QueryStatus`; **905 and 913 failed** `PartialOnRequest` |
| | SeaweedFS 4.48, `--faults 56`, seeds 921 and 922 | 112 | 18.7M | 12,283 | **both failed** `QueryStatus` |
| | two cores, `--faults 56`, seeds 971 and 972 | 112 | 19.9M | 11,090 | passed |
| | `--scenario outage --duration 10m --seed 931` | 1 | 0.2M | 128 | passed |
| 5f1c804, "Wait for room on the network in a task…" | `--faults 90`, seeds 1101 to 1109, and 1111 to 1113 with `--fan-out-above 16MiB` | 1,080 | 218.5M | 99,483 | passed; each of 28 kinds 37 times or more; at most 775 of 1,024 MiB |
| | SeaweedFS 4.48, `--faults 56`, seeds 1121 and 1122 | 112 | 19.5M | 10,417 | passed |
| | two cores, `--faults 56`, seeds 1171 and 1172 | 112 | 18.4M | 10,151 | passed |
| | `--scenario outage --duration 10m --seed 1131` | 1 | 0.3M | 170 | passed: at most 267 MiB, and all nodes served 3.4 s after it ended |
| | `--scenario failover --faults 15 --seed 1141` | 15 | 1.3M | 963 | passed: acks back 4.3 to 4.5 s after a kill, 1.3 to 2.2 s after SIGTERM |
| | the same on a machine of its own, `--seed 1142 --rate 150000 --memory 4GiB` | 15 | 12.0M | 1,117 | passed: 4.1 to 4.8 s, and 1.4 to 2.6 s |
| | real machines: `--nodes … --duration 16m --rate 20000 --seed 1151` | 107 | 16.6M | 14,382 | passed |

Records and answers are the first tenant's. The campaign also judged 2,460 wide joins, 13,861 answers by other routes, 16,831 to other tenants and 8,573 refusals
of keys; 26,180 queries failed or got no reply. "Two cores" is a `--server` that runs the binary under `taskset`, so that there is memory enough for large queries to get
threads of their own.

**The five failures were fixed only [later](starved.md), and the checks were not changed.** All lay before the first fault, within 25 s of starting 17 clusters at once on a busy machine,
when acks took up to 8 s. Flight SQL refused 11 times because it could not confirm a snapshot, and three queries that had allowed it were partial at their
deadline. The documents allowed both, and the checker does not until a fault has struck. The second campaign started its runs 8 s apart, ten at a time, at a load average
of about 60 and not 200. That, and not the new build, is the likely reason why it did not meet them. Seed 901 also seemed to break `FilesOutliveReaders`, but was stopped in
the middle of `FlippedBytes`, which is recorded only when it ends.

**Real machines** were four servers with keys (two at the default `--fan-out-above`), a compactor, the S3 stand-in on a disk, and the checker, each on its own. The
107 faults were 56 partitions (between nodes and from the bucket, one-way too), 32 power losses (seven of them of three servers at once), 6 kills and pauses, 5 lossy links,
5 clocks three weeks off, and 3 machines destroyed for good: the leader, the compactor, whose work moved to the checker's machine, and the next leader. One more kill found no leader
among its targets, and is not counted. Afterwards `stratum verify` found no damage, and 21 data files, 34 indexes and 14 rollups: just what the bucket held.

### Every change to the fault tests and the lab since "Record the check of the last fixes"

| change | as strict as before? |
| --- | --- |
| Fail a benchmark whose node falls silent…; and its test | Stricter: it closes the gap named in the second look |
| Let the benchmark outlast refusals…; …bound its unacked records | Yes. Both are flags with the old defaults, and an ack's wait still counts from when it was due |
| Count a small merge against the cores only while it computes (the merge policy's simulation) | Yes. No assertion changed, and a merge takes at least as long as it did. More may run at once, still within the asserted memory |
| Raise the store's format to 2… | Yes for refusals. The sample of format 1 is gone with the format |
| Probe indexes and rollups…, and its removal | It left nothing behind |
| Split the benchmark's entry…; Untie three circles of modules in the checker…; Say once what was said several times… | Moves and imports only |
| Tests of the command line, TLS, retention and metrics; two helpers in the faulty store | Only additions |

The SQL fuzzer's changes are in the server's own crate, and were reviewed by others. So was the larger cache above.

## A fourth look

By someone new again, after [lateness stopped being a 503 or a partial answer](starved.md). The load and the faults were not touched, so old seeds draw what they drew.

| newly promised | held by |
| --- | --- |
| A 503 or a partial answer needs a failed read of the bucket, or 15 s without a leader | **`HonestCause`, which is new.** Until now the first fault of a run excused both for the rest of it |
| `allow_partial` goes on without a lost or damaged file | the same |
| …or one that the bucket refuses, or leaves unanswered for 12 s; a slow one is a 504 | Tried by hand on one file of four. Lost, damaged, 500, 503, 403 and silent (12.3 s) each gave a 503, or the other three files' exact count and coverage. Slow gave a 504 or everything |
| Files that are written without filters under overload change no answer | `ExactLookups` and `WholeTraces`. In four mixed runs, 7 of the 12 servers were seen to count such files |
| `stratum retention` asks nothing in a script | the fault `Expiry` |
| Limits on patterns, and a deadline overrun by three seconds at most | not the checker |

`HonestCause` can fail: the histories of seeds 1101, 1102 and 1121, from before the change, break it 9, 35 and 10 times. On cf483c1, `--seed 3001 --runs 4` kept it and all the rest, over 112 faults and 28.9M records.

**The test that was replaced** in "Keep a starved node from answering 503 or in part" is as strict for the new meaning. It keeps the peer, the timeout and all three assertions, wants more rows left than the lost
file holds, and adds the 504. The other two test files that the commit changed only gained helpers and tests.

### The runs after it

Seeds were chosen beforehand, and each was run once on each build. No record was lost or doubled, and no answer was wrong. Four runs failed: two for
bugs in the server, and two for a mistake in the new check.

| build | is the commit |
| --- | --- |
| K | e1dc23f, "Count every wide row that a batch of a join can hold…" |
| L | b4cf057, "End a leaving node's queries with its process, not with a 500" |
| M, the last | a981c27, "Do not let a deposed leader's clock expire its successor's snapshots" |

*The 17* are the runs of 0d34a5a [above](#the-last-check), started all at once as they were then. The load average here was about 100 to 150, where it had been 200.
The new seeds were started all at once too, three of each twelve with `--fan-out-above 16MiB`.

| build | runs | faults | acked records | answers | result |
| --- | --- | --- | --- | --- | --- |
| K | the 17 | 1,303 | 223.3M | 129,209 | **907 failed** `QueryStatus` (1); **921 failed** `HonestCause` (2) |
| | 1201 to 1209, 1211 to 1213 | 1,080 | 212.6M | 103,282 | passed |
| | SeaweedFS, 1221 and 1222 | 112 | 25.4M | 12,519 | **1222 failed** `HonestCause` (2) |
| | real machines, 1251 | 112 | 25.3M | 21,380 | passed |
| L | the 17 | 1,305 | 243.3M | 130,024 | **922 failed** `SnapshotLifetime` (3) |
| | 1301 to 1309, 1311 to 1313 | 1,080 | 250.4M | 110,431 | passed |
| | SeaweedFS, 1321 and 1322 | 112 | 21.1M | 10,000 | passed |
| | a 10-minute outage, 1331 | 1 | 0.3M | 143 | passed |
| | real machines, 1351 | 36 | 8.3M | 7,887 | stopped to make room for M, so without its last audit. Nothing was broken until then |
| M | the 17 | 1,305 | 260.0M | 128,053 | passed |
| | 1401 to 1409, 1411 to 1413 | 1,079 | 243.6M | 111,685 | passed; each of 28 kinds 36 times or more; at most 751 of 1,024 MiB |
| | SeaweedFS, 1421 and 1422 | 112 | 24.3M | 11,270 | passed |
| | SeaweedFS, 1451 and 1452, `--kinds store-hangs,pause-leader` | 64 | 7.8M | 8,823 | passed |
| | a 10-minute outage, 1431 | 1 | 0.3M | 146 | passed: at most 266 MiB |
| | real machines, 1461 | 117 | 24.8M | 20,577 | passed |

1. **A node that was leaving answered a query with a 500**, "task was cancelled", 4 ms after it had given up waiting for its last answers. Fixed in L.
2. **The check was wrong.** SeaweedFS, unlike the stand-in, refuses a request that was signed by a clock weeks off. So the bucket did fail those reads, and the partial
   answers were honest. The check now excuses one under a clock's fault if that node's own errors quote `RequestTimeTooSkewed`. Someone else reviewed that, and both histories pass it.
   It showed that the documents promised too much: against such a bucket, a node with a wrong clock does no harm, but cannot read or even start.
3. **A leader that had just been deposed said that its successor's snapshots had expired**, three times, a second or less after they were handed out. Fixed in M.

Each of the two bugs came once in thousands of faults, and a seed does not fix timing. So that 907 and 922 then passed says little, and bugs as rare may be left.

**Real machines** were as before, with `--duration 24m --rate 20000`. M's 117 faults were 59 partitions, 33 power losses (12 of all four servers at once), 11 kills and pauses of the leader,
6 clocks, 5 lossy links, and 3 machines destroyed: the leader, which was replaced, a later leader, and the compactor. K's were 62, 29, 7, 6, 5 and 3. Four kills and pauses found no leader, and are not counted.
After each, `stratum verify` found no damage, and just as many objects as the bucket held.

**The timed scenarios** had a virtual machine of 8 cores to themselves, and all passed.

| build | `overload --duration 60s` | acked of peak | `failover --faults 15` | acks back after a kill | after SIGTERM |
| --- | --- | --- | --- | --- | --- |
| K | 1001 to 1012 | 92 to 164% | 1241 | 4.0 to 4.7 s | 1.7 to 2.3 s |
| L | 1002, 1009, 1021 to 1030 | 105 to 156% | 1341 | 4.2 to 4.7 s | 1.4 to 2.6 s |
| M | 1002, 1009, 1041 to 1048 | 91 to 137% | 1441 | 4.2 to 4.6 s | 1.6 to 2.5 s |

A share over 100% is no speed-up. The peak is measured over seconds and varied from 321,000 to 536,000 records/s, and an overloaded node [writes cheaper files](overload.md).

**Soaks of an hour** ran on such machines too, two to a machine for 20 to 40 minutes. Two more, on 455289d with seeds 4 and 6, were stopped after three minutes for L, with nothing broken.

| build | seed | acked records | answers | the leader's MiB, middle and last fifth | result |
| --- | --- | --- | --- | --- | --- |
| K | 4 | 41.4M | 41,409 | 486, 500 | passed |
| K | 3 | 41.7M | 41,278 | 494, 498 | passed |
| K | 5 | 41.8M | 41,407 | 409, 449 | passed. Its leader was the server without a cache |
| L | 4 | 41.4M | 41,345 | 482, 497 | passed |
| L | 6 | 41.3M | 41,521 | 407, 446 | passed. Its leader had no cache either |
| M | 4 | 41.4M | 41,383 | 493, 503 | passed |

The servers with a cache level off just under 512 MiB, where sweeping begins, so that may hide a rise. The one without stays below that, and still gained 17 to 40 MiB of the 51 allowed.

## A fifth look: accidents, regrouped retries and summaries

By someone new, from the documents and without reading the server's code. All that is new is in `--scenario accidents`, so old seeds keep their faults and load.
[docs/checker.md](../docs/checker.md) lists what is still not checked.

**A batch that is sent in pieces** is rightly there in part, which breaks the judge's rule that a request is wholly there or absent. Making each piece a batch would keep the
rule, but pieces could then not overlap, and that is the case to test. So such a batch may be any part until its last piece is acked, never more, and exact from then on.
Late batches that first met a mistaken retention are judged the same way.

**Each new check can fail.** Commit 52141bb has the bugs, and got four faults of one kind. The judge's own tests plant wrong counts of words and wrong bounds.

| newly checked | on 52141bb |
| --- | --- |
| regrouped and cut retries; repeats that must be kept | seed 6095, which only kills leaders: `Once` 2,121 times, `Distinct` 393 |
| the bucket's clock | 6045 and 6115: `Durable` 1,895 and 2,084, `Rejections` 915 and 748 |
| conditions ignored | 6055 and 6105: `StopsWhenUnsafe` 736 and 713, and in 6105 `OneSnapshot` 52 |
| `cluster/` deleted | 6065 and 6125: `Recovers` |
| an older `catalog/` | 6075: `Durable` 3,933, `StopsWhenUnsafe` 679 |
| a mistaken retention | 6085: `Durable` 10 |
| rounded bounds | `RoundBounds` in each, since it does not round |

No bug was planted for the killed workers, the throttled bucket or the answers in lines. Their answers go through the same judge. Of the counts that were explained,
about 40% used a summary in the longer runs: words and fields, plain and negated alike. The short run in `make test` is too small to make one.

### Changes by others to the checker

| change | as strict as before? |
| --- | --- |
| One batch in a thousand, whose times are whole microseconds, gets a key | Less, by just what the promise gave up. But its large batches still had an identity, by their 16 times, and nothing else tried that rule. Now a writer does |
| A `--grace` of 2 s, and of 3 s in the end-to-end tests | Yes. No deadline was lengthened for it |
| `summary/` is counted, verified and damaged | Stricter. `DamagedIndex` strikes indexes less often, and histories from before it can no longer be read |
| SQL moved into worker processes | `MemoryBound` no longer saw that memory. It now adds the workers', once a second |

### The runs

On virtual machines of 8 cores, three clusters to each, and one alone for the timed scenarios. The first round had seven to each, at a load average of 50 to 115, which was a mistake.
No record was lost or doubled and no answer was wrong in any run.

| server | runs | faults | acked records | result |
| --- | --- | --- | --- | --- |
| 498f36d | 36 mixed, 18 of accidents | 2,340 | 332M | **12 failed** `DamageNamed` (1). It could not round yet, so the accidents were judged without those questions |
| c914fcd | 9 mixed, 18 of accidents | 1,116 | 152M | **7112 failed** `Settles` (2) |
| 7a466b6 | 42 of every scenario but the soak and the overload | 847 | 141M | **8112 failed** `Settles` (2) |
| ea33b0a | 25, with 2 overloads and 2 failovers | 493 | 134M | **10092 failed** `Settles` (2) |
| | 2 more overloads, after the next row's had failed | 2 | 49M | **12040 failed** `OverloadRate` (3) |
| 4626a4b | 33 of every scenario but the soak, with ten seeds that had failed | 970 | 154M | **11040 and 11041 failed** `OverloadRate` (3); **11050 failed** `Handover` (4); **5043 failed** `QueryStatus` (5) |
| 1e98173, the last | 4 mixed, 4 of accidents, 2 overloads, 1 failover | 193 | 63M | **12070 failed** `OverloadRate` (3) |

1. Seeds 5043, 5050, 5072, 5080, 5082, 5090, 5091, 5093, 5102, 5120, 5121 and 5123. The audit ran out of time eight times, and never got as far as an error that names the file.
   In the 20 s before each damage, 7 to 84% of all queries were already timing out. The check was not changed, and no later run broke it.
2. **A file that was repaired was not merged again.** If both compactors met a damaged or lost file, each set it aside, and neither had tried it again minutes later.
   Fixed by 055c8a1. In two later runs both set one file aside, and the backlog still fell to 0.
3. **Acks under overload could fall to under half of their peak** ([since explained and fixed](overload.md#a-starved-leader)). Eight runs acked 43, 43, 44, 74, 135, 183, 205 and 220% of it, where the 36 of the fourth look had 91% or more.
   The failed ones acked 72,000 to 134,000 records/s, and one machine both passed and failed with one build. The cause is not known. A guess is that the ids of
   records, which are dropped only at higher rates, keep a slow cluster slow.
   A later trial on four other machines supports it. The peak was 358,000 to 523,000 records/s on 52141bb (four runs), 256,000 and 258,000 on 1e98173, and 394,000 and 608,000
   on 1e98173 with those ids switched off (`ROWS_PER_SECOND_MAX` in `dedup/rate.rs`). All eight kept the promise, so this shows what the ids cost, and not that they cause the fall.
4. **Open: a handover took 3.39 s**, of the 3 allowed. The other 29 on the last two builds took 1.9 to 2.9 s, where the fourth look saw 1.4 to 2.6.
5. **Open: a left join got a 400** for needing over 614 MiB, though joins on an equality are said to spill. Its 32 s held an overload's flood, and the leader was paused. It came once.

**Seen, and not promised either way:** while the bucket's clock was 30 hours behind, a search of the last hour gave an empty 200, since `now` follows the bucket. The judge leaves such ranges out.

**My own mistake.** The first short run of accidents was called vacuous because no cache reached its disk. That scenario has no faults of the cache, so it is no longer asked to.

## The scenarios as built

Three nodes serve the clients, beside some that only compact. Two of the three distribute every scan that they can (`--fan-out-above 0`), so faults strike distributed scans too. The third has no cache and scans alone, so that it meets damaged objects.

**`mixed`** is the default. Its nodes require keys. Two tenants write and read with the same words, trace ids and idempotency keys, and at times the same bytes. A third never writes, and must never be shown anything. Other clients have no key, or a wrong one. One node's cache disk flips bytes throughout.

**`accidents`** adds these clients and faults, with a `--grace` of 40 s. It needs the mock S3 server.

- Retries that differ from the first attempt. Several batches are regrouped into other requests or cut into overlapping pieces, and sent to any nodes, at once or seconds apart. Each record must be stored once.
- New records that look like retries, but fall just short of an identity. Every copy must be kept. A repeat that barely has one must be counted as rejected, and a true retry may be counted so only if its timestamps are not precise.
- Counts of words, phrases and values, also negated, by SQL, by `/values` and by every kind of histogram. A run of over 2M records fails unless `EXPLAIN ANALYZE` shows that one of them used a summary.
- Five accidents, each while nodes are killed or paused: the bucket's clock is up to 400 days off, conditional PUTs are ignored, `cluster/` is deleted, an older `catalog/` is put back, and the retention is cut to an hour and raised again.
- A bucket that throttles, and SQL workers that are killed in the middle of a statement.

**`oddities`** has faults that should only cost time: a link to the bucket of 0.1 to 2 MB/s, connections that die silently, a gateway that answers with its own 404 or page, a lease that vanishes and returns, and clocks that jump.
Requests are retried with their keys reordered, in the other encoding, and across a change of the retention. It too has a `--grace` of 40 s, and needs the mock.

**`shuffles`** adds a client that joins spans to their parents, joins logs to spans, and counts distinct traces. Every large statement runs on all nodes (`--shuffle-above 1`), while workers and nodes are killed, paused and cut off. A run fails unless some shuffle was answered and some was interrupted.

Each of these flags adds a workload:

| flag | what it does |
|---|---|
| `--removals` | A tenant's records are a third kept, a third purged, and a third expired by a rule that is set after the first fault. It resends them at any time, and counts them at one snapshot from rollups, summaries and rows |
| `--alerts` | A tenant saves searches, and logs lines that each trip an alert rule. The webhook refuses one notification in four |
| `--shippers` | A tenant sends plain lines, bulk documents, Loki's streams, unparsed logs with uids, and spans. Some are late, any may be retried, and a few are purged. Its users refresh the same panels with exact and rounded bounds, so nodes share and reuse answers. A third of them may see only some services |
| `--backups` | Backups to a folder run throughout, and every other one is killed. Each finished one is served and counted, is sent the last hundred requests of `--shippers` again, and is counted once more |

Two runs that need their faults named: `--scenario accidents --kinds lost-derived,store-throttles,rival-compactors,kill-node,kill-leader --faults 15` loses derived objects for good in a throttled bucket, and `--scenario accidents --kinds lost-catalog,kill-leader,store-lost-replies,twin-requests --faults 12` loses the catalog under load. With `--fan-out-above 16MiB` only those scans are distributed that would be by default.
