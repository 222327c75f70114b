# An independent test of every promise

The list was made from the project's aims, the README and docs/, before any of the server's code was read. The alerts' runner, the clock and the rule for late retries were read later, to follow up finds.
Names like `Durable` are [the checker's](../docs/checker.md). *The recorder* is a second checker, outside this repository, with six nodes and its own S3, faults and judge.

## The promises

The verdicts are those of the first thousand faults. [The last runs](#the-last-runs) came after their fixes.

| | promise | how it was checked | verdict |
|--:|---|---|---|
| 1 | An acked record is in every later snapshot, intact, and a request is stored whole or not at all | `Durable`, `Whole`, `Intact`; the recorder | held |
| 2 | A retry with an identity is stored once: regrouped, cut, at any age, and through changes of leader and registrar | `Once`, with `--id-window 0s --id-shards 3`; the recorder | held |
| 3 | Equal records without an identity are kept. The reply counts only those left out that chance could explain | `Distinct`, `Rejections` | kept; **two replies counted too many** |
| 4 | A query sees all that was acked before it, or says that it is stale | `Fresh`, `StaleBound` | held |
| 5 | An answer is exact for one snapshot, on every route, and pages and tails neither skip nor repeat | `OneSnapshot`, `Exact…`, `EveryRoute` | held |
| 6 | So is one that is rounded, shared by a crowd, or of the exact last minute in memory | `ExactPanels` (new) | held |
| 7 | A cache or local tier that is lost, old, full or rotting only costs time | all the above, while one node's disk flips bytes | held |
| 8 | In an overload or outage, writes are refused retryably, and queries fail or say that they are partial | `RetryableRefusal`, `QueryStatus`, `PartialOnRequest`, `DamageNamed` | held, but **one audit timed out** |
| 9 | Plain lines, bulk documents, Loki's streams and unparsed logs keep 1, 2 and 8, with the right service, level and fields | `EveryInput` (new) | held |
| 10 | Syslog drops nothing while its node lives | a script | held |
| 11 | Tenants stay apart, and scopes hold | `Isolated`, `KeysHold` | held |
| 12 | A key for some services reads and writes no others, in shared answers too | `SomeServices` (new) | held |
| 13 | A purge or a rule removes its records for good, and no others. A purge ends up erased | `--removals`; purges among the panels' records (new) | removed; **4 of 792 were not erased in time** |
| 14 | No firing of an alert is missed in silence | `Fires` | **broken twice, and fixed** |
| 15 | A saved thing is not lost | `StaysSaved` | held |
| 16 | A backup of a running store can be killed, has all that was acked before it, and knows just those retries | `Restores` (new) | held |
| 17 | Accidents can be undone, and `stratum recover` loses and doubles nothing | `--scenario accidents`; the recorder | held |
| 18 | The cluster recovers unaided, stays within its memory and disk, and leaves no orphans | `Recovers`, `MemoryBound`, `CacheBound`, `NoOrphans`, `Verified` | **one starved cluster did not recover in 90 s**; the rest held |

**Not checked here:** any time or rate, sign-on, the audit trail, upgrades, `stratum ingest`, Loki's protobuf, Alertmanager, a store in a folder under faults, and an id window of hours.

## What the checker lacked

The checker wrote only OTLP, and had no crowd that asks one search, no limited key and no `stratum backup`. `--shippers` and `--backups` add those, as a tenant of their own with a small judge of its own.
To send the main tenant's batches through the new inputs would have changed what every seed in `make test` deals, and its judge knows only OTLP's rules of identity.

That judge holds each answer between what was surely stored and what may have been. A census of the same snapshot, on any node, then closes the gap, so most answers are held to one exact value.
`judge/tests/shipments.rs` plants 26 wrong histories, and each must break its own promise and no other. Two are of alerts and saved things, whose judge had no test.
`make test` now has a run with `--alerts --shippers --backups`.

My own mistake: one way to take the panels in turn skipped two of the eight views for good. The judge failed that run as vacuous.

The syslog script sent 210,480 lines, each text twice, on six connections. Leaders were killed and paused, and the receiving node was paused and cut off from the bucket, twice each. Every line was stored once, and a planted double was noticed.

## Finds

The first three were on 1c871104.

**A bucket's clock that was ahead lost firings, in silence.** `--scenario accidents --seed 73003 --alerts` missed 35 of 331, all around two such spells. Rules went by the bucket's clock alone.
They judged future windows as empty, and when the clock came back they went on from the present. They now use a query's `now`, in which two clocks outvote the third, and count as failing while no two agree.
The new run in `make test` missed 6 of 103 without the fix, with `--alerts` alone.

**Half a minute of overload lost firings.** `--seed 73001 --alerts` missed 4 of 330. At its third timeout a rule gave up every overdue window. That was documented, and raises `StratumRuleFailed`, but an overload is when alerts matter.
A window is now given up only after five minutes of failures. The price is that a window which can never be read holds up its rule for that long. The logs show two of the three timeouts, so this cause is inferred, and then shown in a unit test.

**One reply counted too many records as equal to stored ones.** In seed 73003, a late retry of cut blocks, across a takeover, was told of 122 where its other tries were told of 0 to 6. That was 1 of 6,536 replies, and nothing was lost or doubled. The cause is not known.

**A bulk request's retryable 429 is logged as "refused an export for good".** It was counted as dropped too, which raised `StratumDataDropped`. The client was told rightly.
The shipped alerts also left lines, Loki's pushes and bulk requests out of the writes, and took a refused line for a failed query. Both are fixed.

## The first thousand faults

Ten runs of the checker and one of the recorder shared 11 cores, once each, on 34ae8308. The build was a release, with the catalog, the API and the query engine little optimised. Later commits, among them changes to admission, were not run.
Each had `--rate 500 --faults 400 --stop-after 780s`. *Quick* stands for 20 short kinds of fault: kills, partitions, clocks, caches and the bucket's errors. The machine's load reached 395 in their fourth minute.

**In 1,013 faults, no record of 19.6M was lost or doubled, and no answer of 114,872 was wrong. Four of the ten runs failed.** Another 27,903 queries got an error or no reply.
The other tenants added 11,378 panels, 8,072 censuses, 6,674 uses of a limited key, 111 counts of restored backups and 3,535 firings, all right.

| seed | scenario and flags | faults | outcome |
|---|---|--:|---|
| 74000 | mixed, `--alerts --removals --id-window 0s --id-shards 3` | 77 | **failed** `Erased` |
| 74001 | accidents, `--alerts --shippers --backups --id-window 0s --id-shards 3` | 13 | **failed** `Recovers` |
| 74002 | oddities, `--alerts --shippers --backups` | 92 | passed |
| 74003 | shuffles, `--shippers` | 112 | passed |
| 74004 | oddities, quick, `--shippers --backups` | 139 | passed |
| 74005 | oddities, quick, `--alerts --shippers --id-shards 3` | 138 | passed |
| 74006 | oddities, quick, `--removals --id-window 0s` | 137 | passed |
| 74007 | accidents, quick and `lost-catalog,lost-derived`, `--id-window 0s` | 91 | **failed** `Rejections` |
| 74008 | oddities, quick, `--shippers`, and the servers' own thresholds for fan-out and the window | 131 | passed |
| 74009 | mixed, `--shippers --backups` | 83 | **failed** `DamageNamed` |

This is what was known of the four at first. [Their causes](#the-causes-of-the-four-failures) were found later.

- **`Erased`.** Four of 395 purges were still only `removed` two minutes after the load had stopped. The cause was not established.
- **`Recovers`.** After a rolling restart, at the peak of the machine's load, few writes were acked for 150 s, and none for 60. Leaders kept losing their leases, and nodes said that the bucket did not answer, while clients retried up to 200 times a second.
  It came back by itself seconds after the 90 s allowed, and its audit passed. Starvation is likely; a collapse under retries is not ruled out.
- **`Rejections`.** The reply that counts too many came again: 130 records, in 1 of 21,922 replies. It was again a cut retry with a window of zero, just after a takeover, so that is where to look.
- **`DamageNamed`.** An audit beside a damaged file ran out of time eight times, as the load rose. [The checker cannot tell that](../docs/checker.md#what-it-cannot-see) from an error that names no file.

The recorder had the new seed 740156, at 4,000 records a second in place of its usual 25,000, and with slower readers: 5.8M records, 9,043 queries and 53 faults. Only the two documented doubles of logs without an identity showed.
**It called the run vacuous** for three promises that it never got to observe: that a node without the bucket passes queries on, and how soon a silent or a full bucket refuses writes.

### Earlier runs

| build | seeds | outcome |
|---|---|---|
| 1c871104 | 73001, 73003, 8, and 6702 beside busy loops | **failed**, as told here |
| 1c871104 | 5, 6, 7, 6702, 73002 | passed. Seeds 5 to 8 were tried to find one that puts the bucket's clock ahead |
| with the first fix | 5 | **vacuous**, by my mistake above |
| with both fixes | 5, 73101, 73102, 73105, 73107; 8 twice, once on a single core | passed |
| unlanded builds, from before the clock's fix | 73204, 73301, 73304 | passed |
| one from before both fixes | 73201 | **failed** `Fires`, 17 of 308, with no wrong clock near. Its logs were deleted before the cause was confirmed |

## The causes of the four failures

Their histories were gone, so each was made again. `Rejections` is told in [ledger.md](ledger.md).

### `Erased`: a PUT that arrived late

The API says `removed` both while summaries are derived again and while the leader waits for the last old object to go. One such object is the copy of an old commit, since a small file can travel inside it.
A PUT of a copy can time out, be repeated, be superseded and deleted, and only then arrive. The leader did not look for copies that it believed deleted, though the erasure's own listing saw one.
So **no later purge was erased until another node led.** During a run the next takeover hid that. But the 77th and last fault of seed 74000 was `store-hangs`.

That listing now has the next sweep remove what it saw. The test is `a_commits_copy_that_arrives_late_holds_up_no_erasure`.

| `--removals --id-window 0s --kinds store-hangs --faults 1`, seeds 75001 to 75003 | purges that stayed `removed` |
|---|---|
| before | 2 of 7, 3 of 5 and 1 of 8 |
| after | none of 20. Runs this short are vacuous for expiry by rule |

Seed 74000 itself, run again without the fix, got through 113 faults, and so ended on another. It erased all 415 purges, and failed `DamageNamed`.
Its logs showed a second way to hold up every purge: **a full cache disk.** The cache's library writes to each block as it forgets its entries. When that failed, the files were never truncated, and the node emptied its caches again at every tick. They are now truncated regardless.

A wrong guess was that compactors had set a file aside, since a job that is overtaken leaves its doubtful setback behind. But the next job that succeeds clears that, and an old purge that waited would have held up hundreds, not four.

### `Recovers`: starvation, and no collapse

A collapse under retries would outlast its trigger. So seed 74001's clients and rolling restarts were run on two cores, once, beside busy loops that came and went.

| seconds | | acks a second | answers a second |
|---|---|--:|--:|
| 0 to 40 | no loops | 24 | 22 |
| 50 to 110 | 80 loops. Tries rose to 84 a second | 0 | 0 |
| 110 to 140 | no loops | 49 | 8 |
| 140 to 150 | | 27 | 32 |
| 160 to 200 | 4 loops | 25 | 3 |
| 200 to 250 | 4 loops, and most nodes paused until 245 s. Tries rose to 100 a second | 11 | 2 |
| 250 to 270 | 4 loops | 58 | 0 |
| 270 to 300 | 4 loops | 28 | 3 |

Acks came back within ten seconds, at twice their usual rate, and the backlog was gone within 30 s. That held with the four loops still running, where a collapse would have been likeliest. Nothing was changed.
The run kept every promise but `Handover`: three nodes that were starved or paused as they drained took over 30 s. These requests are small, so it says nothing of [floods of large ones](admission.md).

### `DamageNamed`: queries yield to other programs too

**This one is explained, and not fixed.** The table above shows it: four loops cost no acks, and nearly nine answers in ten. A node puts its queries below its writes by niceness, and that also puts them below every other program in the node's scheduling group.
The counts that timed out in seed 74000 had 40 to 210 ms of CPU in the node, which took about ten times as long, and waited 2 to 4 s for a SQL worker of the same niceness.

Linux divides the processor between cgroups, or else between sessions, before it looks at niceness. Seed 74009 was run twice at once, with only damage and overloads, on six cores that compilers also used:

| | queries that timed out, outside the overloads | `DamageNamed` |
|---|--:|---|
| in the compilers' session | 329 of 3,222 | **failed** |
| in its own | 212 of 3,863 | held |

That is one pair, and the second still shared its session with its own bucket and clients. Both failed `NoOrphans`, most likely since I gave them `--settle 10s` in place of three minutes.

None of the ways out was built. A process without privileges cannot raise its writes in place of lowering its queries, or take a niceness back when writes are few. A node that starts its own session no longer gets Ctrl-C. And without niceness, [acks wait behind reads](overload.md).
A session for each fault test would make the tests pass more often, and help no user.

## More attacks

**Alert rules on odd measures.** Two real nodes ran 45 rules, and one node was killed meanwhile. The fields held text, booleans, lists, NaN, infinities, numbers as text, and mixtures. `max(service)` and every other measure that met no number raised `StratumRuleFailed` at the webhook.
Groups such as `1` and `"1"` were counted together, and no notification came twice. Two rules stay `ok` where a user might expect otherwise: a ratio whose divisor is 0, and an average of text that a later `where` filters.

**Exact bounds from cached matches.** Three nodes held 1.16M logs of half a minute. Eight clients asked nine searches between random rows' times, as histograms, tables and rows, through late arrivals, two purges, a kill, and a retention rule that was set and undone.
All 5,883 answers equalled a count of what was sent. Of those, 412 used cached lists. Two more seeds were as right: 7,642 answers with the cache of rows, and 10,151 on the build of the last runs.

**Recoveries among purges.** Seeds 75011 and 75012 had `--removals --alerts --shippers --backups --id-window 0s --id-shards 3` and 20 faults, among them four lost catalogs, each recovered, and three full cache disks. All 252 purges were erased, and no record came back.
Seed 75011 **failed** `Restores`: one count of a restored backup timed out, before the first fault. Over nine queries in ten of both clusters failed just then, on cores that compilers also used.

**A test that failed now and then.** `month::a_lost_index_…` counts a query's GETs of data files on a restarted node. That node also led, and a new leader reads ids from the flushed files just as it turns ready: 24 GETs, of which any number were counted. The catalog now has a node of its own there, and no assertion changed.

## The last runs

Eight runs of the checker and one of the recorder shared 12 cores, once each, on a fully optimised build of c08f947d's code. Each run of the checker had `--rate 500` and a session of its own, and began faults for about 680 s, the last for 220.
The aim was 1,000 faults. But the cores were full, at first also with a benchmark and a compiler, and more runs would have starved the nodes further.

**In 633 faults, no record of 16.5M was lost or doubled, and no answer of 67,021 was wrong. One run of the eight failed, and so did the recorder, each for one slow query.** Another 29,030 queries got an error or no reply.
All 688 purges were erased, none of 62,406 replies broke `Rejections`, and `Recovers` held 307 times. `DamageNamed` held, but was observed only three times.

| seed | scenario and flags | faults | outcome |
|---|---|--:|---|
| 76000 | mixed, `--alerts --removals --id-window 0s --id-shards 3` | 77 | passed |
| 76001 | accidents, `--alerts --shippers --backups --id-window 0s --id-shards 3` | 39 | **failed** `Restores` |
| 76002 | mixed, `--shippers --backups` | 86 | passed |
| 76003 | accidents, quick and `lost-catalog,lost-derived`, `--id-window 0s` | 67 | passed |
| 76004 | oddities, quick, `--removals --id-window 0s` | 123 | passed |
| 76005 | oddities, quick, `--shippers --fan-out-above 16MiB` | 101 | passed |
| 76006 | oddities, quick, `--alerts --shippers --id-shards 3` | 106 | passed |
| 76007 | oddities, `--alerts --shippers` | 34 | passed |

In seed 76001, one count of a restored backup got a 504. Just then 131 of its cluster's 140 queries failed too, while acks kept their rate, as they do [when queries are starved](#damagenamed-queries-yield-to-other-programs-too).

The recorder had the new seed 760109, and was set to its usual 25,000 records a second: 10.9M records, 8,349 queries and 53 faults. Nothing was lost or wrong, and only the two documented doubles of logs without an identity showed.
**It failed its limit of 2 s for a trace by id:** one look-up of 17 took 4.3 s. The median of all reads was 1.3 s just then, and another node's query took 5.3 s to get 0.1 s of CPU. So starvation is likely, but that look-up's own waits were not logged.
**It called the run vacuous** for six promises: how soon acks resume after a leader dies or falls sick, how soon a node without the bucket turns unready, that it passes queries on, and how soon a silent or a full bucket refuses writes.
Neither failure was run again. The recorder has yet to judge this code's times on idle cores.

## Why `Recovers` timed out on a busy machine

[Earlier runs](registrars.md#the-attack) failed so at a load of 100 to 140, and passed later. Their histories are gone, so the failure was made again, with seed 6702's first five faults.
Once its load had stopped, the cluster was confined to two cores beside six busy loops.

| the last audit | outcome |
|---|---|
| all 20 faults, at a load of about 15 | each census took 0.2 to 0.9 s, of the 5 s allowed. Passed |
| beside the loops | eight timeouts in a row for both tenants. **Failed** `Recovers`, in the same words |

Those queries had 20 to 75 ms of CPU in the node, which took 0.5 to 1 s, and waited 4.0 to 4.4 s for their SQL worker. They waited under 50 ms each for the bucket and the leader. So nothing was stuck: queries and workers run at niceness 10, and get about a ninth of what any other busy thread does.
A fresh worker costs 33 ms of CPU, so replacing one after each timeout is not the main cause. Setting the threads to niceness 0 did not rescue a larger census, which took 1.8 s without the loops, so how much is owed to niceness was not shown.
Neither the check nor the server was changed. [starved.md](starved.md) has the same effect during the load.
