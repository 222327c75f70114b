# An independent test of every promise

The list was made from the project's aims, the README and docs/, before any of the server's code was read. The alerts' runner, the clock and the rule for late retries were read later, to follow up finds.
Names like `Durable` are [the checker's](../docs/checker.md). *The recorder* is a second checker, outside this repository, with six nodes and its own S3, faults and judge.

## The promises

| | promise | how it was checked | verdict |
|--:|---|---|---|
| 1 | An acked record is in every later snapshot, intact, and a request is stored whole or not at all | `Durable`, `Whole`, `Intact`; the recorder | held |
| 2 | A retry with an identity is stored once: regrouped, cut, at any age, and through changes of leader and registrar | `Once`, with `--id-window 0s --id-shards 3`; the recorder | held |
| 3 | Equal records without an identity are kept. The reply counts only those left out that chance could explain | `Distinct`, `Rejections` | kept; **one reply counted too many** |
| 4 | A query sees all that was acked before it, or says that it is stale | `Fresh`, `StaleBound` | held |
| 5 | An answer is exact for one snapshot, on every route, and pages and tails neither skip nor repeat | `OneSnapshot`, `Exact…`, `EveryRoute` | held |
| 6 | So is one that is rounded, shared by a crowd, or of the exact last minute in memory | `ExactPanels` (new) | held |
| 7 | A cache or local tier that is lost, old, full or rotting only costs time | all the above, while one node's disk flips bytes | held |
| 8 | In an overload or outage, writes are refused retryably, and queries fail or say that they are partial | `RetryableRefusal`, `QueryStatus`, `PartialOnRequest`, `DamageNamed` | held |
| 9 | Plain lines, bulk documents, Loki's streams and unparsed logs keep 1, 2 and 8, with the right service, level and fields | `EveryInput` (new) | held |
| 10 | Syslog drops nothing while its node lives | a script | held |
| 11 | Tenants stay apart, and scopes hold | `Isolated`, `KeysHold` | held |
| 12 | A key for some services reads and writes no others, in shared answers too | `SomeServices` (new) | held |
| 13 | A purge or a rule removes its records for good, and no others | `--removals`; purges among the panels' records (new) | held |
| 14 | No firing of an alert is missed in silence | `Fires` | **broken twice, and fixed** |
| 15 | A saved thing is not lost | `StaysSaved` | held |
| 16 | A backup of a running store can be killed, has all that was acked before it, and knows just those retries | `Restores` (new) | held |
| 17 | Accidents can be undone, and `stratum recover` loses and doubles nothing | `--scenario accidents`; the recorder | held |
| 18 | The cluster recovers unaided, stays within its memory and disk, and leaves no orphans | `Recovers`, `MemoryBound`, `CacheBound`, `NoOrphans`, `Verified` | held, unless starved of processor |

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

All were on 1c871104.

**A bucket's clock that was ahead lost firings, in silence.** `--scenario accidents --seed 73003 --alerts` missed 35 of 331, all around two such spells. Rules went by the bucket's clock alone.
They judged future windows as empty, and when the clock came back they went on from the present. They now use a query's `now`, in which two clocks outvote the third, and count as failing while no two agree.
The new run in `make test` missed 6 of 103 without the fix, with `--alerts` alone.

**Half a minute of overload lost firings.** `--seed 73001 --alerts` missed 4 of 330. At its third timeout a rule gave up every overdue window. That was documented, and raises `StratumRuleFailed`, but an overload is when alerts matter.
A window is now given up only after five minutes of failures. The price is that a window which can never be read holds up its rule for that long. The logs show two of the three timeouts, so this cause is inferred, and then shown in a unit test.

**One reply counted too many records as equal to stored ones.** In seed 73003, a late retry of cut blocks, across a takeover, was told of 122 where its other tries were told of 0 to 6. That was 1 of 6,536 replies, and nothing was lost or doubled. The cause is not known.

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
