# Testing the promises since release 0.3

The promises were listed, and checked under load and faults, by a tester who wrote none of the server but the one fix below. Every run is here, with every failure. All figures are measured.

**No run lost a record or gave a wrong answer.** The only doubles were the documented ones, of logs without an identity and of masked records after the loss of the manifest, and those of [KN128](#the-recordings) on builds that still had it. One new bug was found: [purges that were never erased](bugs/N-a-full-cache-disk-stops-erasure.md).
The checker dealt 907 faults, where 1,000 were planned. Five of its 13 runs failed: one for that bug, one by a mistake of its judge, and three for lateness on full cores. All three recordings failed as they were first judged.

## The promises, and what checks them

There are two checks under faults. [The fault checker](../docs/checker.md) is part of the project. The *recorder* is an outside check, written from the manual alone: six nodes take writes and queries from several tenants through about 60 faults, and a judge holds every exchange against each promise.
The last column is what neither of them checks. Much of that has end-to-end tests without faults.

| promise | the checker | the recorder | neither |
|---|---|---|---|
| An acknowledged record is stored once, and a request is atomic | Yes | Yes | Syslog, `stratum ingest`, the Collector and a store in a folder |
| [The one rule for retries](../docs/deduplication.md#the-rule): whole, regrouped, cut and late retries; new events that look like retries; what the reply counts | Yes, also without an id window | Yes, also after both copies of the ids are lost | Records without a time whose ids are lost. The window of 12 hours in real time |
| A query is fresh, or says that it is stale | Yes | Yes | The default limit of 45 s |
| A query reads one snapshot, and is exact from scans, rollups, summaries, the window and standing results | Yes | Yes, with panels that recur | Timelines, whose use neither demands |
| Homes: a file or a recurring query is served by its node, or by another if that one fails | The answers, while homes are killed, paused and cut off | The same | That the home did the work |
| The scheduler and admission: an overloaded node gives a 429 or a 504, and no partial answer | The statuses | The statuses and deadlines, under a flood and a crowd of 200. Half of the LogQL is sent as background | That people go first, the tenth that each class is assured, and equal shares. [Another test](testing-priorities.md) tried the order without faults |
| Writes are refused, and never dropped | Yes | Yes | The rate under overload, in these runs. That quiet services come last |
| [Loki's queries](../docs/loki.md) | No | New: sums of `count_over_time`, lines and a label's values, held between what was acknowledged and what was sent | Parsers, `unwrap`, operators, `series` and the `index/` routes |
| [Masking](../docs/masking.md): from the reply to a change on, nothing is acknowledged unmasked; twins stay two; retries and purges hold across changes | No | New: cards, a key and a pattern, by OTLP, lines, bulk and Loki's route. The setting changes about every 15 s. The tenant's objects and the nodes' logs are searched for secrets | Notations, syslog, the caches and backups. Compressed indexes are searched only as bytes |
| [A mute](../docs/retention.md#muting-a-service) rejects only its own logs, counts them, and a later retry stores them | No | New. That a mute is in force is demanded only while no fault is near | That answers say so |
| Purges, and retention rules | Both | Purges | Sweeps of documents and alerts |
| Every window of an alert rule is evaluated and delivered, and saved documents are not lost | Yes | Yes | Alertmanager, and edits of rules |
| A backup is one snapshot, and knows its retries | Yes | Yes | A backup in a bucket |
| No accident destroys data, and `stratum recover` keeps every record once | The accidents | Both | An accident that outlasts the grace |
| Tenants stay apart | Yes, with limited keys | Yes | Sign-on, TLS, and what the audit trail holds |
| Failover within its limits, and a node within `--memory` | Memory | Both, but the limit for a leader that loses the bucket was not judged | The scenarios `failover`, `sickness`, `storms`, `overload` and `soak` were not run |
| The brief's rates and waits | No | No | They are [the benchmarks'](../docs/benchmarks.md) |

## The checker's runs

Each seed was run once. Three to five runs shared nine cores, which were mostly full, so a run took up to twice as long as [it used to](lab-runs.md#what-a-run-needs).

| build | seed | flags | faults | acked records | answers | result |
|---|---|---|--:|--:|--:|---|
| 2fa7db6f | 83101 | | 90 | 12.9M | 7,597 | passed |
| 2fa7db6f | 83102 | `--removals --alerts --shippers --backups` | 90 | 15.0M | 10,163 | **failed** `Erased` and `DamageNamed` |
| 2fa7db6f | 83103 | `--scenario accidents --id-window 0s` | 70 | 14.1M | 6,940 | passed |
| 30772837 | 83104 | `--scenario oddities --rate 1500` | 87 | 1.8M | 11,304 | passed |
| 30772837 | 83105 | the same | 90 | 1.9M | 11,435 | passed |
| 30772837 | 83106 | `--id-shards 3 --shippers` | 56 | 8.1M | 7,203 | **failed** `Recovers` and `DamageNamed` |
| 30772837 | 83107 | `--scenario accidents` | 50 | 8.6M | 4,967 | **failed** `Recovers` |
| 30772837 | 83108 | `--removals --id-window 0s` | 66 | 10.9M | 7,187 | **failed** `DamageNamed` |
| 30772837 | 83109 | `--scenario shuffles` | 68 | 7.7M | 9,269 | **failed** `HonestCause` |
| 30772837 | 83110 | `--alerts` | 64 | 9.2M | 8,603 | passed |
| d4f10fef | 83115 | `--removals --rate 6000 --kinds full-cache,store-errors,kill-leader` | 71 | 2.5M | 5,297 | passed |
| d4f10fef | 83116 | `--scenario oddities --rate 1500` | 53 | 1.2M | 7,173 | passed |
| d4f10fef | 83117 | the same | 52 | 1.2M | 7,273 | passed |

Seeds 83111 to 83114, on d4f10fef, were stopped after two minutes, since their cores belonged to another test. They count as vacuous, and their 25 faults are not counted.

- **`Erased`** is [a bug of the product](bugs/N-a-full-cache-disk-stops-erasure.md), which release 0.3 has too. It is fixed in d4f10fef. Its unit test was seen to fail. Seed 83115 then filled a cache's disk 24 times, and all 189 purges were erased. That run stopped foyer's flusher twice, but did not poison its lock, so only the unit test shows the fix.
- **`DamageNamed`** failed because counts timed out, or were refused as busy, while a file was damaged. In the slow-query log that was read, queries of about 100 ms of CPU had waited 1 to 4 s for a core. The checker [says](../docs/checker.md) that it fails so without an idle core. Whether the new scheduler makes that likelier, by having scans give way, was not measured.
- **`Recovers`** failed in two separate clusters during the same 90 s, while I had put them and seed 83108 on cores that a second test was using too. One query there took 125 ms to get 2 ms of CPU. Nearly all queries failed on every node, and both clusters served again once their load stopped, and passed the last audit. So the cause is very likely starvation, but that is not proven.
- **`HonestCause`** is [the judge's known mistake](lab-runs.md#the-last-fixes). A node that had been cut off from the leader for 15.9 s refused four queries over Flight, as it should after 15 s.

In seeds 83101 and 83102, two indexes each were set aside for a week, after several restarts and kills of the compactors. That only costs their merging. I did not find out whether the kills alone explain it.

## The recordings

Each offered 25,000 records a second. An even seed has an id window of 35 s, three shards of ids and the window in memory. The last column is the verdict of the recorder [as it was changed](#changes-to-the-recorder).

| build | seed | acked records | queries | faults | result |
|---|---|--:|--:|--:|---|
| 2fa7db6f, lightly optimized | 8300 | 0.4M | 3,692 | 11 | A rehearsal of the new clients. It **failed** by three mistakes of the recorder's |
| 2fa7db6f | 8301 | 9.2M | 17,294 | 60 | **Failed:** KN128 doubled 5 batches, or undid their purge |
| 30772837 | 8302 | 9.4M | 15,502 | 60 | **Failed:** the same, for 17 batches |
| d4f10fef | 8304 | 10.0M | 16,944 | 60 | Every promise that it exercised held. It **failed** before the judge's last change |

Neither of the first two builds had the fix of KN128. One service in five had a name that the pattern matches, and a second copy of its records was stored under the setting of that later time, so at times with its secrets.
In both runs, my client also failed on the header that counts Loki's rejected entries, and so did not record those writes. Without that service and those writes, every promise of masking and muting held, over 230,000 rows that were read and 72 changes of the setting.
Seed 8304 had the fix, and that service's retries held in 626 checks. But its recovery lost `cluster/` with `catalog/`, and so the secret of masked hashes. As [the manual says](../docs/masking.md#limits), retries across that loss were stored again: 389 findings of batches that were doubled, or came back after a purge.
No recording judged the limit of 4 s for a leader that loses the bucket, and the even ones did not judge the limits in a full bucket. The judge calls them vacuous for that. No odd seed was run after the fix of KN128.
As always, a retried line without an identity was stored again, and so was a lone log that two pieces shared.

## Changes to the recorder

The unchanged judge fails seed 8301 by the first four rows of this table. The last three were added after seeds 8302 and 8304 had failed by them. None of the changes in this table excuses a lost or doubled record. But the new checks of masking excused those after a loss of the manifest, which [hid a fault](#a-second-reading-of-the-last-changes).

| the judge demanded | why that is wrong | what it demands now |
|---|---|---|
| That a row from Loki's route has only the attributes that were sent | [Two are added](../docs/loki.md#lines-and-labels) since level 3 | Those two, with their exact values |
| That a backup's count is the sum of its own tenants | [It left out the audit trail](bugs/fixed/TQ1-the-judge-leaves-out-the-trail.md) | The same, with the trail |
| That `stratum recover` exits with 0 | After a crash of every node, [3 is right](bugs/KN32-a-recovery-doubles-a-killed-ingesters-upload.md#the-exit-code-under-load) | A 3 only if it names unconfirmed uploads and no other doubt, and a request without an identity had gone unacknowledged |
| That a backup passes `stratum verify` | A rollup that the store has lost [is left out](../docs/backup.md#running-it) | That it names just what the backup had named as left out |
| That no alert names a tenant without rules | A node that cannot list the rules [says so](../docs/alerts.md#when-a-rule-cannot-be-evaluated) | That alert only after 20 s without the bucket. No run needed this |
| That a retry under a key is never counted as rejected | Once its ids were lost, 66 purged records of one were [counted so](../docs/deduplication.md#what-the-reply-says) | At most its purged records, and only after that loss |
| That a backup's snapshot is one of the store's | While no node leads, it [commits what was undecided](../docs/backup.md#running-it). One had 17 blocks that had not been acknowledged | Such writes only if the store never gave that number, and they were in doubt while it stood still |
| That a backup fails only for a fault of the bucket | A store that was recovered without `cluster/` and `catalog/` [counts as another](../docs/backup.md#running-it) | That refusal only after such a recovery |

The rejections of cut retries after a loss of ids, which failed earlier recordings, did not recur.

The judge has a test that plants violations in a history. With all these changes it found all 81 in that of seed 8304, of which 11 are of masking, muting and LogQL. An earlier run, on seed 8301, missed one: it plants a failure of `stratum verify`, which had failed there already.

## A second reading of the last changes

Someone who had written none of them read the changed checks and the changes from 2fa7db6f to 7529dfd1, and then tried the latter on three nodes on loopback. All figures are measured on 7529dfd1, with debug assertions.

**One fault was found: a recovery can undo a purge without saying so.** A tenant that masks purged 40 logs, and both `cluster/` and `catalog/` were deleted. `stratum recover` exited with 0, and did not mention that the secret of masking was lost. A retry then brought back 20 of the purged logs, and doubled all 40 others. Without masking, neither happened. The recorder's judge excuses this as a known gap, but the manual admitted only the doubles, and its page on recovery promised that purges hold. Since ba966a57 [such a recovery stops](masking.md#what-the-ids-are-made-from), and asks for the manifest.

**The other changed checks hide nothing.**

| checks | verdict |
|---|---|
| The judge's count of a backup's records, and its attributes of Loki's entries | They are as strict, since both still demand exact values |
| Its six other changes | Each is looser, by a case that release 0.3 documents. The sentence on a backup without a leader had been dropped from the manual, and is back |
| Seven outside scripts that were ported | They are as strict. One waits longer, for an alert that is documented to last up to six minutes |
| The existing tests that changed | They are as strict, or follow a documented change: a key of masking matches at the end of a longer name, and a tenant's limit lets its quiet services in |

| what was tried | result |
|---|---|
| Pages of the slowest, newest and oldest rows of 320 and 537 services, with terms, negations and limited keys. They were asked during and after merges, after late rows and purges, and while nodes were killed | All 3,753 answers equalled a record of what was sent. 1,035 queries used the summaries' places, and 990 of those read rows on other nodes |
| The same, beside a node of release 0.3 until that was killed | All 3,222 answers were right, but only 102 queries used places. It was not shown that the old node was sent any |
| Mutes on 98 requests of SQL, searches and Loki's API, under four keys | All 1,568 answers were right, and none named a mute to a key that may not see it. A first run lacked the notice on 4 joins, whose key saw no span, so that no log could have changed them. With a span they have it. A build from before the feature lacked 270 |
| Two changes of the cluster's secret under masking, a killed node, a recovery and a restore, each followed by retries of up to 36 batches, half of them purged | Nothing was doubled or came back. An existing backup keeps the old secret, which the manual now says |
| One flood and four quiet services, for 75 s at a limit of 200 kB/s | Each node took 202 kB/s. None of the 1,170 quiet requests was refused, and exactly what was acknowledged was stored |

The bound on a flush's sentences, the erasure of a failed cache, the catalog's boundary file, the count of rows in flight and the web UI's changes were only read. No fault was found in them.

## After the last fix

The checks were repeated on ba966a57, with debug assertions and new seeds. The first eight ran side by side, and took the machine to six times its cores, so they were not the idle runs that we had meant them to be. **Five of them failed.**
The recorder had one more change, which nobody else has read: when the manifest is lost, it demands the new refusal and puts the manifest back.

| run | faults | verdict |
|---|--:|---|
| The checker: `accidents` 90420, `oddities` 90421 and 90424 | 173 | Passed |
| The checker: 90419, 90422 and 90423 | 149 | **Failed** `DamageNamed` alone. Four queries of a damaged file timed out or were refused as too many, and so did not name it |
| Recording 90417, of 9.1M records | 60 | **Failed** F2, V78 and J144, and never exercised O3, H4 or H7 |
| Recording 90418, of 11.1M records | 60 | **Failed** M7, and never exercised H7 |
| The checker on idle cores, with only `flipped-bytes`, `lost-file` and `kill-node`: 90431 to 90433 | 111 | Passed, with all 17 damaged files named. These were run to tell starvation from a fault, and do not replace the failed runs |

- **F2 and V78 are one block of 84 logs, which got a 204 from Loki's route and was not stored.** It was twelve days old, and the retention was two days at that moment, so every node was rejecting such records. A client without a `User-Agent` [gets a 204 and a header](bugs/fixed/WB4-a-bare-client-gets-a-204.md) for that, and this part of the recorder ignores the header. So it is very likely a counted rejection and no loss. The header was not recorded, so that is not proved.
- **J144: the webhook never heard the end of five rules' `StratumRuleFailed`.** They had fired while a node lacked the bucket, amid kills and pauses of the leader. The cause was not traced.
- **M7: a retry of 32 bulk documents was rejected as muted, where the judge expected no mute to cover it.** Another mute of that service was in force, and the bucket's clock had jumped. The rejection was counted, and a later retry was stored. The cause was not traced.

The outside scripts were repeated one commit earlier, on 7529dfd1, for eight minutes. Of 475, 438 held and none broke. Two were not shown, ten were cut short and 25 were not begun.
