# Checks from outside

**Problem.** Say whether real processes keep the documents' promises while they fail under load, by someone who has not read the server's code.

## The recorder
It was written from the documents alone, and is neither in this repository nor the project's own [checker](checker.md). Six nodes, each its own process, run on a stand-in for S3 with a cloud's delays.
Two tenants write, retry and query while faults strike, first alone and then overlapping. Then every node restarts with an empty cache, and everything is counted.

Every request and reply is recorded. After an answer, a *census* counts each batch of records in the same snapshot, on another node. A judge holds the censuses to the acknowledgements, the other answers to the censuses,
and statuses and times to the documented limits. A run is *vacuous* if something that it should exercise never happened. A seed fixes the faults, not the timing.

The *usual faults* kill, pause and cut off nodes; make the bucket slow, full, silent or wrong; move clocks; lose or damage objects and the catalog; and overload the cluster. These were added, after the known bugs:

- **Faults:** a node on a copy of the store; uploads damaged on their way; the catalog's compactor stalled for four minutes; a burst of 14 million logs; lost ids of records; and the catalog lost after a change of retention,
  with its checkpoints or the inputs of merges, or with old checkpoints put back.
- **Hostile clients:** a flood of connections without a key, exports that never end, tiny exports that unpack to huge ones, and costly searches and SQL. Another tenant must be served meanwhile.
- **Large records:** long span names, many keys, large lines.
- **Requests:** exports to the wrong route, different events with equal bytes, retries that were changed or cut differently, SQL on times and on grouped subqueries, spans far apart in one trace, and answers that must say that they are stale.

Later additions:

- **Faults:** a leader suspended, or frozen with all its clocks; a node's own clock weeks off; `commits/` lost with the catalog; a second recovery; and upgrades from e3ae1b8 and 62a37f9 while retries are under way.
- **Scripts** for what the recorder cannot drive. Each starts real nodes and compares what was sent with what is stored. [The table of sets](#the-sets) lists them.

## Runs up to 85d7cb6
All ran on one shared machine of 32 cores, at a load average of 5 to 175. None was repeated. The added faults ran at 6,000 records a second or fewer.

**Two known doublings showed in every run,** and the table leaves them out: a retried block of logs without an identity, and a single log that two differently cut blocks share. A server cannot tell either from a new, equal event, so it keeps both.
"Nothing else" means that every other promise that was judged held.

| commit | seed | faults | records acknowledged | what broke |
| --- | --- | --- | --: | --- |
| e3ae1b8 | 20270 | 16 usual kinds; unchanged recorder | 1,254,232 | Equal events of one nanosecond were acknowledged and dropped |
| e3ae1b8 | 20271 | 3 usual kinds, the burst; added requests | 713,544 | Misrouted and equal records were lost, retries doubled, SQL and searches wrong, stale answers unflagged |
| e3ae1b8 | 20272 | 3 losses of the catalog | 579,906 | An old retention came back and records vanished; a lost file stayed listed, so queries failed for good. Also vacuous: one tenant's last census failed |
| e3ae1b8 | 20273 | node on a copy, damaged uploads, hostile clients | 2,000,232 | The copy's node joined the original; damaged files were committed; a tenant was locked out; writes had no reply in 20 s. Stopped before the last count |
| e3ae1b8 | 20274 | stalled compactor, large records | 2,051,307 | An unreadable rollup failed counts; retries were doubled, and one histogram was too high; two writes had no reply in 20 s. Stopped before the last count |
| e3ae1b8 | 20275 | heavier hostile searches and SQL | 294,826 | Stopped early, and shows nothing: its other violations date from the stop |
| 099d924 | 31000 | 16 usual kinds; added requests | 921,139 | **A tail outlived its timeout** (finding 1) |
| 099d924 | 31001 | 4 losses of the catalog | 960,490 | Nothing else |
| 099d924 | 31002 | node on a copy, damaged uploads, the burst, kills | 323,698 | Nothing else, but vacuous: no query used a summary |
| 099d924 | 31003 | stalled compactor, large records | 1,969,588 | **A write had no reply in 20 s** (finding 2) |
| 099d924 | 31004 | hostile clients | 781,345 | Failed on one count of rejected records, by the judge's mistake (below). Nothing else when the same record was judged again |
| 099d924 | 31005 | 4 losses of the catalog, two with both copies of the checkpoints lost or old; 3 usual kinds | 497,134 | Nothing else, but vacuous: nothing was deleted, no summary merged, no index hit |
| 099d924 | 31006 | those two losses on an older store; 2 usual kinds | 1,201,369 | Nothing else |
| 099d924 | 31007 | 18 other usual kinds; added requests | 1,299,814 | Nothing else |
| 099d924 | 31008 | 21 objects of ids spoilt | 560,344 | Nothing else |
| 85d7cb6 | 42100 | the default set: 38 usual kinds, 52 strikes, 25,000 records a second; unchanged recorder | 15,504,932 | Nothing else |
| 85d7cb6 | 42000 | 16 usual kinds; added requests | 854,009 | Nothing else |
| 85d7cb6 | 42001 | 4 losses of the catalog | 1,396,901 | Nothing else |
| 85d7cb6 | 42002 | node on a copy, damaged uploads, the burst, kills | 456,803 | Nothing else, but vacuous: no query used a summary, and none gave a line of progress |
| 85d7cb6 | 42003 | stalled compactor, large records | 1,794,951 | Nothing else |
| 85d7cb6 | 42004 | hostile clients | 954,789 | Nothing else |

The build called 099d924 had one more change, to the command line.

## The two findings on 099d924
Neither lost a record or gave a wrong answer.

1. **A tail that was passed to a peer ignored its timeout.** In a small reproduction, with that peer paused, a tail with a timeout of 2 s and a wait of 0.5 s ended after 24 s. [The fix](bugs/fixed/P01-passed-on-query-outlives-its-deadline.md).
   On 85d7cb6 the same reproduction, run once, gave a 504 after 2.5 s. No run on it had a query outlive its timeout.
2. **A write had no reply in 20 s** behind a leader that answered but could not commit, and 44 more were refused only after 12 to 20 s. [The fix](bugs/fixed/P05-writes-wait-for-a-leader.md).
   It did not recur on 85d7cb6: in seed 42003 the leader was stuck in the same way, and the slowest reply was a 503 after 17.4 s.
   But 39 refusals in that run [blamed the bucket's quota](bugs/fixed/N-a-stalled-catalog-blames-the-quota.md), though the fault fails only reads by the catalog's compactor.

## The sets
The first seven use the recorder, at 4,000 records a second but for `usual`. The rest are scripts.

| set | what it does |
| --- | --- |
| usual | The unchanged recorder's default: 38 kinds of fault, 25,000 records a second |
| recover | Recoveries after a change of retention, without `commits/`, and with the checkpoints lost or old |
| leader | Leaders paused, suspended or frozen; wrong clocks; a node on a copy; damaged uploads |
| hostile | Hostile clients and large records, while the catalog's compactor is stalled |
| upgrade, rolling | From e3ae1b8 with all nodes stopped, or from 62a37f9 one at a time; then changes of leader, lost ids and a recovery |
| mixed | 30 kinds of fault, usual and added, four at a time |
| collector, dated | The real Collector with `deploy/collector.yaml`, over gRPC and HTTP, while it and the nodes are killed; the same on dated lines |
| files, names | `stratum ingest` of rotating files and a pipe, and `search --follow`, under faults; 22 ways to name a rotated file |
| runbook, folder, doors | The runbook's procedures; a folder that fills and moves; keys, limits, refusals, Jaeger and DuckDB |
| frozen, stamps, woken | Queries, and logs without a time, that wait in the sockets of a frozen node; the same with wrong clocks |
| upgraded, orphans | Recoveries beside an upload that was never committed, of an older build or of this one |
| too old | A log beyond the retention, while the bucket's clock is behind |
| raised, flight | A retention raised while an ingester is paused; a Flight SQL statement that waits in two of its calls |
| deadlines, takeovers, moved | Timeouts under a flood of connections; how long acks stop when the leader fails; a running node pointed at a copy, and refused writes |
| recoveries | Four small clusters, each recovered seven times with random folders lost, under twins, lost replies and kills. Everything is counted before and after each recovery, and after retries |
| remerged, older | A recovery without checkpoints after an earlier one; every folder but `data/` put back from an older copy |
| sickness, lapsed | A slow leader, a bucket that is slow for all or throttles, unknown objects, ignored conditions, a clock that is wrong for ten graces, TLS and secrets in logs; a lease that lapses for 7 s |
| values, steps | Odd values in every field, read back before and after merges and a recovery; 560 random searches with steps, against the same worked out in Python |
| hogs | Endless statements and patterns, clients that hang up, and 36 small files a second |

## Runs on 62a37f9
No seed was run twice. Other work kept the load average at 230 to 530 for most of them. Numbers in bold are [findings](#findings-since-62a37f9). The two known doublings are again left out.

| set | seed (records acknowledged): what broke |
| --- | --- |
| usual | 52000 (10.2M): nothing else. 52514 (13.1M): nothing else, but vacuous: no index hit, three time limits not judged |
| recover | 52100 (1.2M): a trace took 3.1 s. 52400 (1.2M): **10**, a trace took 4.2 s; vacuous: no summary merged, no short retention in a checkpoint. 52500 (1.1M): nothing else |
| leader | 52101 (0.7M): **7**. 52401 (0.8M): **7**, **12**; vacuous: two time limits not judged |
| hostile | 52102 (0.6M), 52402 (0.9M): nothing else |
| upgrade | 52103 (0.4M): **6**, **18**; vacuous: no index hit, no stranger's key. 52403 (0.6M): **6**, **18**, traces took up to 3.7 s while e3ae1b8 ran |
| rolling | 52104 (0.6M): nothing else, but vacuous: no index hit. 52404 (0.6M): nothing else |
| mixed | 52115 (1.3M): **10**, **11**, a Flight SQL query took 15.9 s of 12, and the recorder's own mistake (below); vacuous: no short retention in a checkpoint |
| collector | 52105, 52106, 52405: **17**. 52406: **13**, **17** |
| files, names | 52107, 52407: **9**. 52113, 52413: **8**, **9** |
| runbook | 52108: **19**. 52408: **10**, **19** |
| folder | 52109, 52409: **20** |
| doors | 52110: **3**, **4**. 52410: **3**, **4**, **5** |
| frozen | 52111: **7**, **21**. 52311, 52411: **7**, **11**, **21** |
| upgraded | 52112, 52412: **6**, **18** |
| later scripts, as controls | 54317 (deadlines): **15**. 54318 (takeovers): stale answers at a full bucket without a leader. 54319 (moved): a listed file was missing, a store refused to start, and 12 refused lines were stored later; one case failed in its set-up. 55122 (too old): **23** |

Two controls on e3ae1b8, 52200 (recover) and 52201 (leader), lost and doubled records and gave wrong answers. Both were also vacuous in part. With lines planted (seed 52190), 14 of the scripts' 15 comparisons failed as they must. The planting was then widened for the other.

## Runs after the fixes
The load average was 150 to 280 for be38df1, 40 to 170 for the next two, and 7 to 80 for ab81014, the last build on which every set ran. A run's seed is its column's plus its row's. "Held" means that nothing broke but, in the recorder's runs, the two known doublings. Sizes are records acknowledged.

| set | seed | be38df1, 53000 | 5c287dd, 54000 | 1ef0c25, 55000 | ab81014, 56000 |
| --- | --: | --- | --- | --- | --- |
| recover | 0 | cut off | 1.4M: held, but vacuous: no summary merged | 1.1M: held | 1.2M: **26** |
| leader | 1 | 0.9M: held, but vacuous: the pause in acks was not judged | 0.9M: held | 0.9M: held | 0.9M: held |
| hostile | 2 | 0.8M: **15** | 0.8M: held | 0.8M: held | 0.8M: held |
| upgrade | 3 | cut off | 0.5M: held, but vacuous: no summary merged | 0.6M: held | 0.4M: **26**; vacuous: no summary merged |
| rolling | 4 | cut off | 0.5M: held | 0.6M: held | 0.5M: held |
| collector, gRPC | 5 | **13**, **17** | **17** | **13**, **17** | **17** |
| collector, HTTP | 6 | **17** | **17** | **13**, **17** | **17** |
| files, runbook, folder, doors, frozen | 7 to 11 | held | held | held | held |
| upgraded | 12 | **14** | **14** | held | held |
| names | 13 | held | held | held | held |
| usual | 14 | not run | 10.8M: held | 14.1M: held | 20.9M: **24**, **25** |
| mixed | 15 | not run | 1.5M: **16** | 1.2M: **16**, **23** | 1.0M: ended early by **26**; two batches doubled. Seed 56415, 0.8M: **27** |
| dated | 16 | **17** (seed 53050) | **17** | **17** | **17** |
| deadlines | 17 | not run | **15** (seed 54217) | **15** | **15** |
| takeovers, moved | 18, 19 | not run | held | held | held |
| stamps | 20 | not run | **22** | held | held |
| orphans | 21 | not run | Failed in its set-up. Mended, seed 54121: **16** | **16** | **16**, only with `commits/` lost too |
| too old | 22 | not run | not run | **23** | **23** |
| raised, flight | 23, 24 | not run | not run | not run | Both scripts failed by a mistake of their own. Mended, seeds 56223 and 56224: **24**, **25** |

The runs that were cut off ended in a restart of the machine, before they were judged, and show nothing. The small cases of findings 3 and 6 to 11 were also run by themselves on be38df1, and held.
`deadlines` first had a timeout of 2 s (seeds 54017 and 54117), with which its delay of 3 s passed within the judge's 2 s of slack. It now has one of 0.9 s.
Seed 55015 doubled 36 batches in the course of four recoveries, with no census between them. One was that of finding 16, but it is not proved that this one did it.

On ab81014 no acknowledged record was found lost. Seed 56015 was judged as far as it got, without the last census. Two batches that concurrent requests had shared were there once, and after five recoveries twice.
That is probably finding 16: the recovery without checkpoints had `commits/`, but began as the one before it ended, which removes the list of live files that the markers need. It is not proved.
As controls on 62a37f9, `raised` and `flight` showed 24 and 25 too (seeds 56323 and 56324; 56123 and 56124 failed by the scripts' mistake).

8b51689 moves the markers from `data/unlisted/` to `unlisted/`. Three sets ran on it, once each:

| set | seed | outcome |
| --- | --: | --- |
| usual | 57014 | 26.3M: **28**. Nothing was lost, and nothing else broke but the two known doublings |
| upgrade | 57003 | 0.6M: held, with the check that a recovery deletes nothing under `data/` |
| orphans | 57021 | **16**, only with `commits/` lost too, as on ab81014 |

## Runs on 646a48f
No seed was run twice. The load average was 300 to 670 for most of the runs on seeds 58000 to 58015 and 58025 to 58030, and 95 to 290 for the rest. The two known doublings are left out.
**Only the accidents of findings 31 and 32 lost an acknowledged record.** No run of the recorder doubled any other, through 34 losses of the catalog in `recover` and `mixed`. Letters are [effects of a starved machine](#what-starvation-broke).

| set | seed (records acknowledged): what broke |
| --- | --- |
| usual | 58014 (1.8M): **b**; vacuous: no flood was taken, and six time limits were not judged. 58114 (11.1M): held, but vacuous: four time limits were not judged |
| recover | 58000 (0.7M): stopped at its cap of 20 minutes while it was being judged. The whole record was judged later: **b**; vacuous: no short retention in a checkpoint. 58100 (1.0M): held. 58200 (1.1M): **a** |
| mixed | 58015 (0.7M): **c**, **25**; vacuous: no trace was timed. 58215 (1.3M): **a**. Both vacuous: no short retention in a checkpoint |
| leader | 58001 (0.7M): **a**; vacuous: no shuffle, and three time limits were not judged. 58201 (0.9M): **33** |
| hostile | 58002 (0.8M): **a**, **d**; vacuous: one tenant's last census failed. 58102 (1.1M): held |
| upgrade, rolling | 58003 (0.5M): held. 58004 (0.4M): **a** |
| collector | 58005: **13**, **17**. 58006: **17** |
| dated | 58016: **17**, and **13** for 180 lines with times in whole seconds. It ran with `deploy/collector.yaml` as changed by 5903e6c, which [has that cost](bugs/fixed/N-a-line-that-the-collector-reads-again.md) |
| files, runbook, folder, doors, frozen, upgraded, names | 58007 to 58013: held. `runbook` wrote too few files to show query nodes merging |
| takeovers, moved, stamps, lapsed, steps | 58018, 58019, 58020, 58031, 58029: held |
| deadlines, too old, raised, flight | 58017: **15**. 58022: **23**. 58023: **24**. 58024: **25** |
| orphans | 58021: **16** with `commits/` lost too, and **30** |
| recoveries | 58025: **29**, twice; the script then failed by a mistake of its own (below). 58125: 2 of 28 recoveries doubled three requests each, as in **16**: both had lost the checkpoints, with `commits/` or `unlisted/`, and exited with 3 |
| remerged | 58030: failed in its set-up. 58130: held, but set no merge aside. 58230: **29** in one case; three failed in their set-up. 58330, with the set-up made certain: **29** |
| older | 58032, 58132: **31** |
| sickness | 58026: **32**, **e**; stopped, since the bucket had never throttled. 58126: **31**, **32**. In both a lost data file stayed lost, as the guarantees say |
| values | 58027: failed by mistakes of its own (below). 58127: held |
| hogs | 58128, 58228: held, but for hanging up: three of its four cases, and then one, hardly ran before the client left, and show nothing |

On a build of 728466b from a few minutes before it was committed, `orphans` held (seed 58421), and `remerged` showed 29 only with `unlisted/` lost (58430).

| | what happened on 646a48f |
| --: | --- |
| 29 | `--keep-all` without checkpoints [doubled every merge that an earlier recovery had set aside](bugs/N-an-upload-outlives-its-retry.md): 7,640 logs became 16,040 rows |
| 30 | A plain recovery, and at once one without checkpoints but with `commits/`, [doubled an upload that was never committed](bugs/N-an-upload-outlives-its-retry.md). Without the first it did not. That is the order of events in seed 56015, whose record is gone, so 29 would explain that seed too |
| 31 | With `commits/` put back beside an older catalog, [a node served the store without its last 20 commits](bugs/fixed/N-file-names-lag-behind-commits.md), and said nothing |
| 32 | [A bucket's clock that was ahead for ten graces dropped every record](bugs/fixed/N-a-clock-that-is-wrong-for-two-graces.md), though the node's clock was right. The guarantees admit that |
| 33 | A leader that had been frozen for 67 s, and woke half a second before its link to the bucket, [answered one search from its old snapshot](bugs/N-a-frozen-leader-confirms-an-old-snapshot.md#still-open). It was marked stale, but the limit was 8 s, and the snapshot had expired. This was a known issue |

### What starvation broke
These are put down to the machine, by the evidence given. None was repeated on a quiet one.

| | |
| --- | --- |
| a | A trace took 2.1 to 8.2 s, where 2 are promised. In 58001 and 58002 one query with a timeout of 2 s also ended after 5.2 and 4.0 s, the first beside a paused leader |
| b | 339 and 29 queries got a 503 with no fault but load. In 58014 the leaders lost their leases again and again, and opening the catalog took up to 20 s. Some of those 503s came 5 s after an ack by the same node, where the guarantees speak of 15 s without a leader. `lapsed` was written for that, and did not show it |
| c | 89 writes and a query had their connections reset. Those that were looked at went to a starting node that rightly exited, since the bucket ignored conditions. The recorder noted the exit over a second later, too late to excuse them |
| d | 23 counts were a few rows above the judge's bounds. The judge learns of a known doubling only from a census, and many had timed out. A copy of it that allows one row for each try of a lone log found all 23 within bounds. The judge itself was not changed |
| e | A sick leader handed over after 27 s, Flight SQL refused after 20 s, nodes were sick under a bucket that was slow for all, and a count timed out. All held in 58126 |

The new scripts had mistakes of their own, mended for the later seeds. `recoveries` wanted requests that were acknowledged during a count to be in it, and so reported false losses. `values` compared two attributes in an order that depended on a key which it had dropped,
and stopped at a refused query. `hogs` called a query that had hardly run a broken promise, and now says that nothing was shown. `sickness` now loads the throttled bucket with searches, not SQL. The cap on a run was 30 minutes for 58100, 58200 and 58215.
A second engineer has not checked these changes.

## Runs on a35a660
No seed was run twice, and every run finished. The load average was 18 to 110. The two known doublings are left out.
**Only the accident of finding 31 lost an acknowledged record,** and no run of the recorder doubled any other. Finding 34 is new; the rest were known.

| set | seed (records acknowledged): what broke |
| --- | --- |
| usual | 60014 (17.6M): held |
| recover, hostile, upgrade | 60000 (1.3M), 60002 (0.7M), 60003 (0.6M): held |
| rolling | 60004 (0.5M), from 646a48f: held |
| mixed | 60015 (1.0M): held, but vacuous: no short retention in a checkpoint |
| leader | 60001 (0.8M): **34** |
| woken | 60033, 60133: **34**. This script was written to narrow that finding, and has more cases in the second seed. As a control, 646a48f showed it too (60233) |
| collector, dated | 60005, 60006, 60016: **17**, for a single log |
| files, runbook, folder, doors, frozen, names | 60007 to 60011, 60013: held |
| upgraded | From e3ae1b8 and 646a48f (60012), and from e3ae1b8 and 62a37f9 (60112): held |
| takeovers, moved, stamps, values, hogs, steps, lapsed | 60018 to 60020, 60027 to 60029, 60031: held |
| orphans, too old, raised, flight | 60021 to 60024: held. They had shown 16 and 30, 23, 24 and 25 |
| deadlines | 60017: **15** |
| recoveries | 60025, 60125: 5 of 56 recoveries doubled requests, as in **16** and **29**: four of them 1 to 3, and one 344. All five had lost the checkpoints, with `unlisted/` or `commits/`, and exited with 3 |
| remerged | 60030: **29**, only with `unlisted/` lost too: 4,000 of 10,400 lines were doubled |
| older | 60032: **31**, only for a copy that lacks a single commit. Those that lacked 2, 5 or 20 were refused |
| sickness | 60026: a lost data file stayed lost, as the guarantees say. Finding 32 is gone |

| | what happened on a35a660 |
| --: | --- |
| 34 | A leader whose wall clock was set back just as it was frozen [gave three answers that were 67 s old](bugs/N-a-clock-set-back-at-a-freeze.md), where the limit was 8 s. They were marked stale. Its peers were up, which the fix of 33 relies on |

## Runs on 3207f60
No seed was run twice. The load average was 20 to 175, and these runs shared eight cores. The machine's disk was full for a moment, which spoilt the records of two runs. The two known doublings are left out.
Findings 35 to 37 are new. **Only 36 and the accident of finding 31 lost an acknowledged record.**

Four sets were added, for what the recorder barely touches. Tenants share one retention, so there is none of a tenant's own to check.

| set | what it does |
| --- | --- |
| tenants | Five tenants use the same trace ids, span ids, uids and keys, while nodes fail, the retention is shortened and raised, and records come of age. Each answer of Jaeger's API, the pages, the tail, the counts and Flight SQL is compared with what that tenant sent. Cursors and tickets are passed to other tenants, a key moves between tenants under open connections, and one tenant is at its limits |
| edges | Exact bounds and odd text in Jaeger's searches; long and equal rows in pages and tails; tenants with like names; a Flight SQL stream whose node, peer, worker or bucket fails part way |
| cursors | Cursors, snapshots' numbers and `search --follow` outlive five kinds of recovery, and a restore of the whole store |
| restored | An ingester and a query node outlive a restore, and what it undid is sent again |

| set | seed (records acknowledged): what broke |
| --- | --- |
| usual | 61014 (11.6M): failed on one count of rejected records, by [the judge's mistake of seed 31004](#changes-to-the-judge), which the unchanged recorder still has. With that one correction the same record held. Vacuous for a full bucket's times |
| recover, leader, hostile, upgrade | 61000 (1.3M), 61001 (0.8M), 61002 (0.9M), 61003 (0.6M): held |
| rolling | 61004: spoilt by the full disk, and not judged. 61104 (0.6M), from 62a37f9: one trace took 2.4 s, before the upgrade began; vacuous for merges of summaries |
| mixed | 61015 (0.9M): **27**. The refusal now says what to do, but the recorder does not do it, so the nodes stayed down and nothing was counted at the end. Until then nothing was lost or doubled, and no answer was wrong. 61115: spoilt by the full disk, and not judged. 61815 (0.9M): **27** again. A later recovery ended it, and the last count found nothing lost or doubled. Vacuous for merges of summaries |
| tenants | 61134 (89,000), 61039 (471,000), and 61038 (49,000) with recoveries: held. 61035 failed by two mistakes of the new script: it left out a service's calls to itself, which Jaeger 1.75 counts, and allowed no 400 for another tenant's cursor. Those two corrections have had no review. With requests dropped from its model on purpose (61335), every comparison of rows failed |
| edges | 61037: held. So did 61137, in which an error on closing a statement no longer excuses a short stream |
| cursors | 61036, 61136, 61636, each with more cases: **35**. As a control, e3ae1b8 showed it too (61236) |
| restored | 61040: **36** |
| recoveries | 61025: **37**. And 1 of 28 recoveries doubled 2 requests, as in **16**, having lost the checkpoints and `unlisted/` |
| orphans | 61021: **16**, with the checkpoints and `commits/` lost. That case had held in 60021 |
| older | 61032: **31**, only for a copy that lacks a single commit |
| collector, dated | 61005, 61006, 61016: **17**, for a single log. In 61016 the killed Collector also [read 100 lines again](bugs/fixed/N-a-line-that-the-collector-reads-again.md), whose times were whole seconds |
| deadlines, sickness | 61017: **15**. 61026: a lost data file stayed lost |
| hogs | 61028: endless statements got 503s, not 429 or 504, at about the time of the full disk; their text was not kept. 61128 held. In both, hanging up was not shown in every case, since the query hardly ran |
| the other scripts | 61007 to 61013, 61018 to 61020, 61022 to 61024, 61027, 61029 to 61031, 61033: held. So `woken` and `remerged` missed 34 and 29 this time |

| | what happened on 3207f60 | on a working build with fixes for 35 and 36 |
| --: | --- | --- |
| 35 | [A restored store used its snapshots' numbers again](bugs/fixed/N-a-restore-reuses-snapshot-numbers.md): a tail skipped 140 of 400 new lines in silence, and pages mixed two histories | Cursors and `--follow` are refused; a bare `snapshot` or `after` is not (61536, 61736). `tenants` held (61534) |
| 36 | [An ingester that outlived a restore acknowledged resent requests without storing them](bugs/fixed/N-an-ingester-remembers-an-undone-request.md): 250 of 250 lines. It still left one out ten minutes later | gone (61540) |
| 37 | [27 retries were doubled](bugs/fixed/N-both-copies-of-ids-are-lost.md) after the two copies of the ids were lost in turn. Seen once | not run |

## Runs on 77ead25
No seed was run twice. The load average was about 50 to 125, and these runs shared eight cores. **Findings 38 and 39 are new, and come of this build's fixes.** Only the accident of finding 31, and a data file that was destroyed, lost an acknowledged record. The two known doublings are left out.

| set | seed (records acknowledged): what broke |
| --- | --- |
| files | 65007: **38**. 1,764 of 6,972 lines without times were doubled, in the file that is copied and truncated |
| cursors | 65036: **35**, only for a bare `snapshot` or `after` |
| older | 65032: **31**, only for a copy that lacks a single commit |
| remerged, recoveries | 65030: **29**, for 4,000 of 10,400 lines. 65025: two recoveries doubled 3 requests and 1, as in **16**. All had lost the checkpoints and `unlisted/`, and exited with 3 |
| collector, dated | 65005: **17**. 65016: **17**, for a single log |
| tenants | 65034 (105,000), and 65038 (64,000) with recoveries: held |
| restored, woken, orphans, frozen, stamps, upgraded, runbook, doors, names | 65040, 65033, 65021, 65011, 65020, 65012, 65008, 65010, 65013: held. So 36 is gone |
| usual, recover, leader | 65014 (13.8M), 65000 (1.1M), 65001 (1.0M): held |
| rolling | 65004 (0.5M), from 3207f60: **39** |
| deadlines | 65017: **15**. As each of three floods began, four queries took 3.0 to 3.4 s: 12 of 961. All the answers were right |
| sickness | 65026: a lost data file stayed lost, and its query got a 503. The other 31 checks held |
| moved, edges, takeovers, flight, folder, raised, too-old, lapsed, values, steps | 65019, 65037, 65018, 65024, 65009, 65023, 65022, 65031, 65027, 65029: held |
| mixed, hostile, upgrade, hogs, collector-http | Not run |

| | what happened on 77ead25 |
| --: | --- |
| 38 | `stratum ingest` [stored a shorter copy of a file again](bugs/N-equal-openings-of-a-file.md) once the longer file had been truncated or deleted, and said so. Of five small cases (65101), four doubled 644 to 900 lines, and 3207f60 was exact in all five. In two, the file grew and was loaded between a rotation's copy and its truncation. In two, the notes knew an equal, longer file that was gone |
| 39 | During a rolling upgrade, nodes of 3207f60 [refused the new nodes' cursors](bugs/fixed/N-a-restore-reuses-snapshot-numbers.md) with a 400 that is not retryable: 27 pages and 22 tails in 11 s, which is every such cursor that reached an old node. New nodes refused no cursor of either form, and no answer was wrong. It is a cost of the fix of 35, and [the guide](../docs/upgrading.md) warns of it, but a valid query is promised a retryable status |

The set `files` shares its notes with its earlier runs, whose lines were the same, so 65007 was probably of the second kind. A first try at a small case (65100) ran both builds on one folder of notes, and both doubled 644 lines, so it compares nothing. Its overlapping loads held.

## Runs on a9116f6
On this build a cursor that only the leader can check waits out a takeover, and `stratum ingest` knows a copy of a file as it was last loaded. No seed was run twice. These runs shared four cores, at a load average of about 20 to 180.

| set | seed (records acknowledged): what broke |
| --- | --- |
| usual | 66014 (10.8M): **failed** on one count of rejected records, of 40,505, by [the judge's mistake of seed 31004](#changes-to-the-judge), which the unchanged recorder still has. A stored block of 27 logs, whose times prove no retry, was sent again, and all 27 were counted where the judge allows 26. None was lost. With that one correction the same record held, but for the two known doublings |
| cursors | 66036: **35**, only for a bare `snapshot` or `after`, as before. The other 36 checks held |
| restored | 66040: held |
| files | 66007: held. **Unlike 65007, it had a new, empty folder of notes,** so it does not show that the cause of that failure is gone |
| the five small cases of 38 | 66100: **38**, in three. A copy of a file as it was last loaded is now stored once. A copy at a length at which the file was never loaded still doubled 644 lines, and the two cases with notes of an equal, longer file 644 and 900. None lost a line |
| the other sets | Not run, so 39 and the other findings on 77ead25 stand |

## Runs on e6fce0c
| set | outcome |
| --- | --- |
| the 143 cases of the bugs found in c796b1d | 140 held. Three **broke**, all in the Collector and all known issues: a full disk and a stop during its start lose its queue (CL4), and new settings double a file with a banner (CL6). The first run also broke 20 cases of the web UI, on a binary from a checkout whose UI had not been rebuilt. All 21 of the UI held on the binary of `make test` |
| the 99 cases of the earlier bugs, on a3c4220 | 98 held. `half-written-files-stay-in-a-folder` showed nothing: its control plants a file under an invented name, which is now kept. A corrected copy, checked by a second engineer, holds; RC2's file has the verdict |
| the recorder, seed 70104 | 14,736,253 records acknowledged, through 52 faults and 20 changes of leader. Only the two known doublings broke. Vacuous for "floods told 429" |
| CI, on 79a50df | **Broke** `HonestCause` with seed 1. [The rig had frozen its own bucket](bugs/fixed/N-the-tests-freeze-their-own-bucket.md) |
| the recorder, seed 5502, at 6,000 records a second, after the further fixes of the write path | 10,093,173 records acknowledged, through 52 faults and 21 changes of leader. Only the two known doublings broke. Vacuous for "floods told 429" |

## Runs on 79a50df
The recorder calls its runs vacuous for "floods told 429". That is only because it counts the status 429, which [an export no longer gets](bugs/fixed/CL2-older-sdks-drop-a-batch-on-429.md).
In a run with just the fault `overload`, seed 1, the flood made 8,823 tries. Of those, 1,355 were acknowledged, 4,832 got a 503 with `Retry-After`, and 2,636 got `UNAVAILABLE`. Every refusal said `overloaded`, and none went unanswered.
So the overload was reached, and its refusals were judged under R1 and B7, which held. Only the known gaps G1 and G3 broke.

## Runs on 7a4e4d6 and ccc364a
| set | outcome |
| --- | --- |
| the 99 cases of the earlier bugs, on 7a4e4d6 | 98 held. `half-written-files-stay-in-a-folder` again showed nothing, and its corrected copy held |
| the 143 cases of the bugs found in c796b1d, on ccc364a | 140 held. The same three **broke**, all in the Collector. The two of CL4 start it directly, and hold through `deploy/collector.sh` |
| the recorder, seed 70105, on ccc364a | 20,309,887 records acknowledged, through 52 faults and 17 changes of leader. Only G1 and G3 broke. Vacuous for "floods told 429" |
| the sweep of faults, seed 70106, on a6fa8e3 | held: 72,799 records, 21 faults |
| the sweep of restores, seed 70106, on a6fa8e3 | Nothing was lost, doubled by a restore or falsely acknowledged. It **broke** in 6 of 13 restores, when every request was sent again: 26,315 records were then there twice. Forgotten ids are the likely cause, which was not traced |
| the simulation of recoveries, seeds 0 to 7,999 | held, after [one fix](bugs/fixed/N-a-killed-recovery-costs-ids.md) |
| the tests, on 7a4e4d6 | One **failed**: it expected [an upload that a new leader now commits](bugs/fixed/N-file-names-lag-behind-commits.md) to be deleted. No second engineer has checked its replacement |
| the fault tests, beside compilers at a load of 110 to 160 | The accidents **broke** twice, and seeds 1 and 2 once before the rig was mended. In the run that was examined, the last audit's SQL got about 0.1 s of processor in its 5 s on every node |

## Runs on 831e09a and ed3cd31
| set | outcome |
| --- | --- |
| the recorder, seed 7301, on 831e09a | **Broke** 27 promises, because [snapshots' numbers fell](bugs/fixed/N-numbers-fall-at-a-recovery.md) at a recovery. With the numbers put in order, only G1 and G3 broke |
| the 143 cases of the bugs found in c796b1d, on ed3cd31 | 140 held. The same three **broke**, all in the Collector |
| the 99 cases of the earlier bugs, on ed3cd31 | 98 held. `half-written-files-stay-in-a-folder` again showed nothing |
| the recorder, seed 70107, on ed3cd31 | 11,546,701 records acknowledged, through 52 faults and 21 changes of leader. Only G1 and G3 broke. Vacuous for "floods told 429" |

## Runs on 6fbf685
| set | outcome |
| --- | --- |
| the 143 cases of the bugs found in c796b1d | 141 held. Two **broke**, both in the Collector: CL4's full disk, which starts it without the script, and CL6's banner across an upgrade |
| the 99 cases of the earlier bugs | 98 held. `half-written-files-stay-in-a-folder` again showed nothing |
| the recorder, seed 70108 | 8,720,569 records acknowledged, through 52 faults and 16 changes of leader. Only G1 and G3 broke. Vacuous for "floods told 429", H4, H6 and H7 |

## Runs on the way to 0.2

All on a machine with a load of 40 to 110, so no time here means anything.

**The bugs' own cases, on 7e62735f,** before the independent tests' fixes: 236 of 256 held, all 14 of the newest list among them. The other 20:

| scripts | why |
|---|---|
| 11 of the Collector's | One runs it without our script, as before. Ten feed it through `file_log`, [which is gone](the-collector-without-files.md) |
| 3 of the loader's | They expect copies to be known, which [is now a stated cost](file-identity.md). [A second reader](testing-loader.md) agreed |
| 4 of upgrades | They need a binary of e3ae1b8, whose rolling upgrade [has ended](feature-level.md) |
| L22 | Its control shows nothing, as before |
| SE2 | The exact count of dependencies ran out of time. It held on the same binary under less load, but that is [a real regression](bugs/N-exact-dependencies-fail-on-a-busy-store.md) |

**The recorder, seed 80117,** with most of those fixes: 26.5M records, 53 faults, 18 changes of leader. Nothing was lost, and the only doubles were the known G1 and G3.
But D11, B4, R5 and A1 were broken, by 2,140 answers. In each, every field that was sent was right, and the row had nine more keys, all null but `severity_number`: to show
whatever is stored, searches had begun to give every column. The judge compares a whole row with what it sent, and so may any client. So the system changed, not the judge.
A row now has a minor column only where that says something. The wrong guess, from the four ids, was a fault in expiry and in damaged summaries; the judge adds those ids to any answer near such a fault.

**The recorder again, seed 80243,** on a1cad437, with all the fixes: 20.6M records, 53 faults, 20 changes of leader. Only G1 and G3 were broken.

**`stratum-lab bench`** on `dense` and on `wide`, at a scale of 0.005 with 40 people, on 7e62735f: no answer was wrong, failed or stale.

## An upgrade from c796b1d under load
The steps were those of [the guide](../docs/upgrading.md), [the loader](../docs/log-files.md#loading-again) and the Collector, in that order.
Meanwhile four clients sent seven kinds of request and repeated them, whole and cut. A program sent logs and spans through the Collector, which also tailed three files.
`stratum ingest` loaded four growing files every 2 s. logrotate rotated the files three times. The old Collector was stopped in an outage, with requests in its queue.

Each record was counted after the upgrade, after everything was sent and loaded again, and after a `stratum recover` and a further resending.

| new build | nodes | store | the old Collector's queue | records | outcome |
| --- | --- | --- | --- | --: | --- |
| 08b98cd | four, with separate roles | a folder | 342 requests, for HTTP | 208,550 | held |
| 80eabfc9, with the fix of [an old node's uploads](bugs/fixed/N-an-old-ingesters-upload-is-a-stranger.md#at-a-change-of-leader) and the three that came with it | the same | the stand-in for S3 | 393, for gRPC | 127,552 | held |
| the same | three, with all roles | a folder | 342, for HTTP | 174,331 | held |
| be031c46, with the same fixes | four, with lifetimes of seconds and a grace of 30 s | the stand-in for S3 | 370, for gRPC | 128,876 | held |

Every record was there once at each count, and `stratum verify` and `stratum recover` exited with 0. Retries of logs with times in milliseconds were counted as rejected, as documented. Nodes that gave up the lead logged errors of SlateDB.
In the later builds, the crates from `cluster` and `sql` up were mostly not optimised. Only the folders were backed up first, no backup was restored, and no node was killed. Each run lasted about three minutes, so only the last recovery began from a checkpoint.

## Random histories of copies and recoveries

A store takes writes while it is synced, folder by folder in a random order, into a second one, up to four times. In between, the second may be recovered, served and written to, and lose a file that comes back later.
At last it is recovered and served past the grace, and every request is sent again. Half the logs have a uid, and the others fine times. Seeds 1000 to 1199 ran on real nodes, half on S3 and half on a folder, on a very busy machine.
The second column's server was built just before b6755203 was rebased, with the same code for writes and recoveries.

| records | c796b1d | b6755203 |
|---|--:|--:|
| in the end | 189,085 | 222,470 |
| whose last copy was deleted | 33,160 | 0 |
| in a sound file, and left out by the last recovery | 52,370 | 0 |
| sent again, acknowledged with a plain 200, and absent | 42,475 | 0 |
| doubled by a recovery that exited with 0 | 105 | 0 |
| doubled by one that exited with 3 | 2,420 | 185 |
| with a uid, doubled when sent again | 140 | 0 |
| without a uid, doubled when sent again | 120 | 14,715 |

125 histories lost or left out records on c796b1d. The last row is the price of [forgetting the ids that cannot be vouched for](bugs/fixed/RC1-lost-records-are-acknowledged.md), and came of 83 histories.
The 185 came of four (1046, 1133, 1160 and 1192), in each of which a lost file was put back after a recovery. Their cause [was found later](bugs/fixed/N-a-flush-that-is-put-back-is-doubled.md).

The same 200 seeds ran again once [records were known by their rows](bugs/N-forgotten-ids-double-retries.md). Of 222,290 records none was deleted, left out, falsely acknowledged or doubled, by a recovery or by being sent again.

On b6755203 each history then lost or overwrote every data file under the running node, and sent five requests again. None of the 1,000 got a plain 200.
No history had spans, keys, or logs without an identity.

On the same build, a leader whose relay was switched to an exact copy answered with a 503, where 79a50df0 acknowledged into the copy. Jumps of the bucket's clock by 40 days, either way, stopped no write.
A recovery of 4 MB, whose every request moved 100 kB a second, took 30 s and exited with 0.

## Findings since 62a37f9
17 to 22 were known before a run met them. Each file says what is still open.

| | what happened | on ab81014 |
| --: | --- | --- |
| 3 | [A stalled export was refused after 70 s, not 60](bugs/fixed/N-a-stalled-export-is-refused-late.md) | gone |
| 4 | [The API's description needed no key](bugs/fixed/N-the-description-needs-no-key.md) | gone |
| 5 | [`stratum retention` exited with 1 for every failure](bugs/fixed/N-retention-exits-with-1.md) | gone |
| 6 | [`recover` doubled a request that was retried across the upgrade from e3ae1b8](bugs/fixed/N-recover-doubles-across-the-upgrade.md), and exited with 0 | gone |
| 7 | [A leader that woke from a freeze](bugs/N-a-frozen-leader-confirms-an-old-snapshot.md) gave a 400 for its successor's snapshots | gone |
| 8 | [A file that pm2 had rotated was stored again](bugs/fixed/N-a-name-from-pm2-is-another-file.md) | gone |
| 9 | [Equal first lines of two files were stored once](bugs/N-equal-openings-of-a-file.md), even from two folders | gone |
| 10 | [After `--keep-all` without checkpoints, retries were doubled](bugs/fixed/N-ids-are-lost-with-the-checkpoints.md) | gone |
| 11 | A suspended leader whose wall clock was set back [gave an old snapshot as fresh](bugs/N-a-frozen-leader-confirms-an-old-snapshot.md) | gone |
| 12 | [A leader that woke from a long freeze](bugs/N-a-frozen-leader-confirms-an-old-snapshot.md) called a file missing that its successor had rightly deleted | not seen |
| 13 | [A killed Collector read 100 lines again](bugs/fixed/N-a-line-that-the-collector-reads-again.md) | not seen, but **still open** for lines without a date: on 1ef0c25, 100 and 240 were doubled |
| 14 | With `catalog/` and `commits/` lost, `--keep-all` [keeps an upload of e3ae1b8 beside its retry](bugs/fixed/N-recover-doubles-across-the-upgrade.md), and exits with 3 | gone |
| 15 | As a flood of connections without a key begins, a new connection [waits 3 s for a place](bugs/N-a-query-waits-for-a-flood.md), which its query's timeout does not count. The answers were right | **still there** |
| 16 | With both copies of the checkpoints lost, `--keep-all` [keeps an upload that was never committed](bugs/N-an-upload-outlives-its-retry.md) beside the merged file that has its records, and exits with 3. It doubled 88 batches in seed 54015 | **still there** if `commits/` is lost too. Gone from the small case with it intact, but see seed 56015 |
| 17 | [A log that a program sends to the Collector twice is doubled](bugs/N-a-retry-to-the-collector-is-doubled.md) | **still there** for a single log; gone for a batch of 100 |
| 18 | [A retry that was cut across the upgrade from e3ae1b8 was doubled](bugs/fixed/N-retry-cut-across-the-upgrade.md) | gone |
| 19 | [`recover` exited with 0 though a file was lost with `commits/`](bugs/fixed/N-a-flush-lost-with-the-commits.md) | gone |
| 20 | [On a folder, a paused leader kept the lead](bugs/U10-admitted-limits-of-leadership.md) | gone |
| 21 | [A frozen leader gave an old snapshot as fresh](bugs/N-a-frozen-leader-confirms-an-old-snapshot.md) | gone |
| 22 | [A frozen node stamped a log 42 s early](bugs/fixed/N-a-frozen-node-stamps-logs-early.md) | gone |
| 23 | While the bucket's clock was 40 days behind, a log of 40 days ago was stored and shown, though the retention was 30. It was hidden once the clock was right, and no other record was harmed | **still there** |
| 24 | [An ingester was paused while the retention was raised](bugs/fixed/N-rejected-by-an-old-retention.md) from 2 days to 30. As it woke, 28 s later, it counted 17 logs of 5 days ago as too old, in a 200. Clients do not send those again; here another try had stored them | **found on it** |
| 25 | [Seven Flight SQL statements ended after 14 to 17 s](bugs/fixed/N-flight-has-a-deadline-for-each-call.md), with a limit of 12, under a crowd and a throttled bucket. In the small case, with a limit of 5 s, preparing waited 4 s for the leader and reading then had 5 s of its own. No answer was wrong | **found on it** |
| 26 | The fix of 16 keeps its markers under `data/`, where these checks take every object for a data file. A recovery's removal of markers was judged a deletion of data, and the fault that spoils data files stopped the recorder. No data file was deleted | **new in it**; the checks' assumption, and no broken promise. **Gone on 8b51689,** which moves the markers: `upgrade` holds again. `recover` and `mixed` were not run on it |
| 27 | [A backup of `catalog/`](bugs/fixed/N-an-old-backup-is-taken-for-another-store.md) was put back after a recovery that had lost `cluster/`, `commits/` and the checkpoints too. `recover` and the nodes refused it as [another store's](../docs/runbook.md#accidents), presumably since that recovery gave the store a new identity. The advice, to copy each store again, does not fit. Once `catalog/` was deleted, `recover` worked, and every record was there once | **found on it**; seen once, and not reproduced |
| 28 | An old backup of `catalog/` was put back under running nodes. About 6 s later [SlateDB's compactor panicked](bugs/fixed/N-the-catalogs-compactor-panics-after-a-restore.md) on one of them: `the stored epoch is lower than the local epoch`. The node caught that, logged that it would start the compactor again, and ran on. No answer was wrong, but no node should panic | not seen; **found on 8b51689**, once, and not reproduced |

The slow traces on 62a37f9 came at load averages of 240 and more. They have not come again, and are not explained. Its late Flight SQL query was probably finding 25.

## Changes to the judge
In seed 31004 a block of six logs was sent twice. Its times were too coarse to prove a retry, so the second reply rightly counted all six as rejected for equalling stored records. The judge allowed five: never the log
that the block shares with another. It now allows that log too, only if the very request was sent before and the whole block's times prove no retry.

A second engineer checked the change, and found it right and otherwise as strict. Of the 44,602 acknowledgements on 099d924 it alters the allowance for that one, by one record, and every record must still be stored.
The corrected judge found all 23 violations that were planted in a record to test it. Old and new share a leniency: they bound the count of rejected records from above, and judge a block's times part by part, so they
would accept a rejection where a plain 200 is due.

**Doubles after `recover --keep-all`** were at first put down to a documented gap. That excuse was narrowed to retries that came before the recovery, and then, at a reviewer's request, to recoveries that exit with 3.
A planted double showed that it still covered any later one, so it was removed. Seed 54000 was judged both ways, with the same result. The judge found all 42 planted violations before (seed 52101) and after (54001).
A second engineer read that removal, and found that it only makes the judge stricter.

**The markers under `data/unlisted/`** were left out, in seed 56415 alone, where the recorder picks data files to spoil and where it checks that a recovery deletes none. That change had no review, and was undone before the runs on 8b51689.
The earlier runs stand as they were judged. That check names the first five deleted objects, and data files sort before markers, so they hid none. The unchanged recorder of `usual` can stop in the same way, but did not in seed 56014.

In seed 52115 the recorder itself waited for all nodes to be ready while another fault had paused one. It now waits before the next fault may strike. The set `usual` has none of these changes.

**The outside sweep of SQL against PostgreSQL** was run with two exemptions changed, which an independent review checked. Both are right by [the interface](../docs/interface.md), and nothing else in it changed.

- `concat` and `concat_ws` of a boolean are now exempt beside a list or bytes too. That is **looser than the original,** since it would pass any wrong answer to those forms.
  So the 62 statements that it newly excuses were compared again, with `true` and `false` read as `t` and `f`, and so were the 669 that the original excuses. All agreed.
- `'' -> text[]` is exempt. PostgreSQL reads that literal as an `hstore`, which only the sweep's set-up has. The three statements that it excuses give NULL here, as the interface says of what is not JSON.

On the code of cd24b4b3 that sweep held: of 230,073 statements that were compared, none differed but in documented ways.
The outside sweep of random statements against DuckDB ran unchanged on the same build, with seed 771501: 4,980 were right, 20 skipped, and none wrong or refused.

## The bugs' own cases
Each of 99 scripts from an outside review shows one bug on e3ae1b8. On a398b6d 97 held, and two did not start for want of a program. On 85d7cb6 all 99 held, unchanged, in one run.

On ab81014 the eight that list `data/` were run here. Seven held, one of them only when started from the checkout, as it asks. `recover-without-checkpoints-doubles-records` **did not get through its set-up**, which waits for exactly two objects
under `data/` (finding 26). It held on 5c287dd, and a copy that counts only Parquet files held on ab81014. On 8b51689 it holds again, unchanged.
All 99 were run on 21305df: 98 held, and that one did not get through its set-up. On 8b51689, with the markers moved, the 28 of group L were run, and all held.

On a35a660 all 99 held, unchanged. They were first started outside the checkout by mistake: 95 held, three did not start, and L12, which reads `deploy/alerts.yaml`, reported its bug. Those four held when started from the checkout, as they ask.

The project's own checker was run on 85d7cb6 for overload alone, and [failed on all five seeds](bugs/N-acks-fall-under-overload.md). That file has the later runs, which pass, and [lab-runs.md](lab-runs.md) the other scenarios.

## All 475 scripts, after the redesigns of queries
The outside reviews have left 475 scripts, each for one bug and with a control. Most had not run since 0.3. Here they ran up to 36 at a time on nine cores, which were about 80% busy.
Each had a network namespace with only a loopback, but for the two that fetch an SDK. All figures are measured.

**On 2fa7db6f, unchanged and once each, 421 held, 7 broke, and 47 failed in their set-up,** which is no pass. None showed a new loss, double, leak or wrong answer. These are the 54:

| scripts | why | afterwards |
|---|---|---|
| `accepted-writes-exhaust-memory` (M1) | **A regression.** [One export took an ingester of 512 MiB to 559](bugs/fixed/N-a-flush-of-many-words-passes-the-memory.md), and to 557 in a second run. Release 0.3 peaks at 209 | Fixed. It holds on 099dfb6f, at 216 |
| `a-lost-boundary-file-makes-the-leader-hammer-the-bucket` ([VA14](bugs/fixed/VA14-a-lost-boundary-file.md)) | It was still open | Fixed. It holds, in both runs since |
| The 25 that drive a browser | That build lacked the web UI, by our mistake | All hold, unchanged, on a build that has it |
| `the-follower-loses-a-crash-after-a-quiet-month` (FW5), `ingest-shuffles-lines-of-one-time` (LI5) | They count rows, and a stack trace is now one log | Copies that compare the lines hold. LI5's also orders lines that are not frames |
| `an-ended-alert-fires-on-if-alertmanagers-reply-was-lost` (AL14) | It waits 110 s for its control's end. A late alert that was already over now stays in Alertmanager for six minutes, on purpose | A copy that waits 410 s holds, and all three alerts end together. **That promise is narrower than in 0.3** |
| `retry-cut-on-a-busy-cluster-is-doubled` (E2) | One sender did not get 14 million logs stored in a minute, on busy cores or on idle ones. They are empty, and have a key and no time. Each such log now gets [an id of its own](one-rule-for-retries.md), and takes about 7 µs of the node's CPU. In 0.3 it took 2.5, in a less optimized build | A copy with two senders reaches the rate, and holds. **The cost stays** |
| `a-lost-file-is-not-put-back-from-its-sound-local-copy` (KN19) | The local tier is gone | **That promise is withdrawn,** as the changelog says |
| KN44's, KN64's and AX9's | Two stated limits, and a client that never hangs up | As on 0.3 |
| `a-full-disk-empties-the-collectors-queue` (MS1) | The Collector's own fault (KN13). `a-collector-stopped-as-it-starts-loses-its-queue`, which is a race, held this time | As on 0.3 |
| Three on the loader's copies (E3, and two of FI3) | It stores them again, so as to lose no equal file (KN23) | As on 0.3 |
| Six on the Collector's reading of files (CL5, CL6, E14) | The supplied Collector reads no files | As on 0.3 |
| OP7, OP10, OP15, KN22, LG1, and the four of RC12 to RC14 | They need release 0.1 or e3ae1b8, which were not built | Not run |

So with the two fixes and the four copies, 452 have held, and 23 have not. NU12's holds without checking anything, since the guide no longer has the step that it tries.

**A second run,** on 099dfb6f with debug assertions and the four copies, ran out of time: 444 held, all 15 of VA1 to VA15 among them, and 27 were not finished. Four did not hold:

- `a-second-sync-into-a-recovered-copy-is-lost` (RC2) broke. The node refused the store, but did not exit with 1. That is [a race at exit](bugs/fixed/KN130-a-node-aborts-as-it-exits.md), which 0.3 has too, and it is open.
- `a-collector-stopped-as-it-starts-loses-its-queue` broke, as on 0.3.
- KN19's and KN22's failed in their set-up, as above.

**The sweeps** ran on new seeds. Their oracles did not know that a node parses the body of a log without a level, as 0.3 does too, so the copies send `Stratum-Parse: off`.

| sweep | build | outcome |
|---|---|---|
| Counts against DuckDB, seed 123891. The copy also knows a `step_ms` of null, and durations above 7,000 s | 2fa7db6f | 2,450 answers, none wrong |
| The same with live rows, and with 40 questions that recur as the data changes, seed 240636 | 2fa7db6f | 3,189 answers, none wrong. Of those that were explained, 49 used a standing result |
| The same with 1.5 million dense rows, whose timelines are damaged too, seed 414074 | 2fa7db6f | 4,796 answers, none wrong. Of those that were explained, 44 counted edges from timelines |
| Random statements against DuckDB, seed 327110 | 2fa7db6f | **Unchanged, 24 of 5,000 differed.** With that header none did, and 13 were skipped |
| SQL's forms against PostgreSQL | 2fa7db6f | **Unchanged, 2 of 231,562 differed,** by a field that was parsed from a body. With that header, their part and the filters agree, on 30772837 |
| Ten copies of a running store, each restored twice, seed 515765 | 2fa7db6f | Held |
| Four nodes under 21 faults, seed 611438 | 30772837 | Held, with 92,746 records |
| 120 histories of the loader, seed 700007 | 30772837 | No line was lost. **36 doubled lines** (KN23), and the same 36 do on 0.3. In 19 of them the lines have times in whole seconds, though the known issues spoke only of files without times. They now say so |

The model of retries, without masking, held again on 100,000 seeds on 099dfb6f.

## As a new user
On 3207f60, from a fresh clone whose dependencies were already compiled. `make demo` printed its link after 50 s, once built. In Chromium, "Find the cause" offered both spikes, and named release 2.4.1 of `payments` for the first.
`stratum suspects` named that too, and `ledger-db` for the second.

| followed as written | outcome |
|---|---|
| The README's commands; most of [cli.md](../docs/cli.md), with exit codes 0 to 5; the examples of Flight SQL, DuckDB and a node's own traces | worked |
| [The guide](../docs/guide.md), on the stand-in for S3: keys, TLS, two nodes, the Collector, `verify`, the rules of the alerts | worked. The steps for AWS, Docker and Kubernetes were not run |
| [The runbook](../docs/runbook.md), on a folder: an older, absent or damaged catalog; `--keep-all`; a lost manifest; a moved folder; a mistaken retention; lost indexes; a damaged data file; a new secret | each ended with every record once. Two stores in one place were refused, with its message |
| The set `runbook` on S3, which also has a full bucket and a whole restore, seed 64701 | held |
| The catalog's tables cut short | [the node never said so](bugs/fixed/N-a-short-table-is-taken-for-an-outage.md) |
| Flags, routes, metrics, alerts and quoted messages, against the program; every link; every test that a bug's file names | one message was misquoted |

The documents were also wrong in these ways, and have been corrected. [The projected bill](../docs/sizing.md#a-month-projected) left out the space for ids, which nearly doubles it at full rate. The runbook said that retries double nothing,
and did not explain the alert for records that equal stored ones. The guarantees said that a catalog always gets its last commit back. `verify`, `recover` and `retention` left an empty folder behind if `--store` is mistyped, which was [changed later](bugs/fixed/N-a-mistyped-store-leaves-a-folder.md).

### Again, on 71e8f959
From a build of that commit with its web UI, and not from a fresh clone. The demo's own command, `stratum-lab demo`, printed its link after 54 s. In Chromium "Find the cause" offered two spikes, and named release 2.4.1 of `payments` and `ledger-db`.

| followed as written | outcome |
|---|---|
| The README's commands | worked |
| The guide, on the stand-in for S3: keys, TLS, two nodes, the Collector through its script, `/metrics`, the rules of the alerts, `verify`, a rolling restart | worked. AWS, Docker and Kubernetes were not run |
| The guide's upgrades from c796b1d and 831e09a: two nodes in turn without load, then the loader, then a recovery | every line was there once. Afterwards c796b1d refused the store's format, and 831e09a started |
| The runbook, on a folder: backups of a running store by `rsync`, and of a stopped one by `tar`, and their restores; an older or absent catalog; `--recent-only`; `--keep-all` without `commits/`; a lost manifest; a damaged merge; a moved folder; a mistaken retention; a disk of `data/` that is absent, and one that is lost for good | each ended with every record once, also when all were sent again |
| The same on S3: a backup by `aws s3 sync` and its restore, a lost catalog, deleted indexes, a new secret | the same |
| A full disk of 24 MiB, with a grace of 20 s | the data's space came free 40 s after the retention was shortened, and writes went on |
| A full disk of 12 MiB, whose retention was not shortened | within four minutes the catalog had used up its reserve of 600 kB, and could write no more. At that grace it grew by 4 kB a second |

The runbook said to run `stratum retention` without saying that it then goes to `./stratum-data`, and left out the recovery that must follow the loss of the disk of `data/`. Both are corrected.
A leader that is stopped with SIGTERM logs an `ERROR` of SlateDB, `background task failed to clean up on shutdown`. Nothing was lost by that.

## What the runs do not show
- **Most sets on any commit after a9116f6,** such as f26ac6a, which changes how cursors are checked. On that, its author ran only `cursors` (67036, as before) and `restored` (67040, held), and all 99 of the bugs' own scripts, which held. Most sets last ran on 77ead25.
- The intended scale, tail latency over 20,000 reads, the leader's memory over time, and answers from samples.
- Scale or age: they last minutes, with lifetimes cut to seconds and at most 27 million records, and the bucket is a stand-in. Nothing checked that a run reached lists of ids.
- A rare race. Most sets ran once on each build, and one run can miss a bug: seed 52500 missed finding 10, and the set `recover` missed finding 16.
- Times on a quiet machine, or throughput under overload. A time limit is judged with 1 or 2 s of slack, and the recorder judges most only when a fault strikes alone.
- On e3ae1b8 the added faults did not bring out four known bugs: the store wedged by a stalled compactor, the unreadable merged page, memory under large lines, and query threads held by hostile patterns. A pass here says little about those.
- A real suspension or freeze: a preloaded library hides a pause from the node's clocks. Nor a copy that has the leader's latest lease, or a frozen node that wakes without the bucket for long.
- The web UI and most of SQL, correlated subqueries included, were not exercised. The scripts of the outside review are not among these sets.
- Independence from the fixes: the later scripts were written after reading the guarantees and the bugs' files, though not the code.
