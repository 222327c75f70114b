# An independent test of every promise

The list was made from the project's aims, the README and docs/, before any of the server's code was read. The alerts' runner, the clock and the rule for late retries were read later, to follow up finds.
Names like `Durable` are [the checker's](../docs/checker.md). *The recorder* is a second checker, outside this repository, with six nodes and its own S3, faults and judge.

## The promises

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

**A bulk request's retryable 429 is logged as "refused an export for good".** The client is told rightly. Not fixed.

## The last runs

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

None of the four is fixed, and none was run again.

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
