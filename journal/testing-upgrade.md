# An independent test of the upgrade

It ran the binaries of 9246220c and of this release side by side, on folders and on a stand-in for S3. Three senders sent each request until it had two acks, from any nodes.
Their logs had bytes, no level, JSON and `key=value` bodies, lists, maps, equal times, and services that only Kubernetes named; there were spans too. Each record had a number, and all were compared after each step.
The load was light, and most cases ran once.

## Found

| | |
|---|---|
| [Pages across releases repeat and skip rows](bugs/fixed/N-pages-across-releases-repeat-rows.md) | fixed |
| [The old `recover` forgets the retries of parsed rows](bugs/N-an-old-recover-misreads-parsed-rows.md) | open |
| The old release refuses a backup of level 0 until a new node has opened it | now in docs/upgrading.md |
| The old `recover` takes a store of level 1 that has lost `catalog/` and `cluster/`, and leaves it at level 0. All records were there once | now in docs/upgrading.md |
| After over 1,000 rows of one time, either release refuses the other's cursor with a 400 | now in docs/upgrading.md |

## Held

| case | result |
|---|---|
| Old, mixed with three kills of the leader, new, all killed, old, new, raised; a part of the requests sent again after the rollback and the raise | 19,800 records, each once. The old release merged and verified what the new one wrote |
| 300,000 logs merged and summarised by the new release, then merged with 300,000 more by the old | Both verify. Counts of lists' members, levels and words are right through the new one afterwards |
| Logs without an identity, whose commits are in `data/commits/`, then the old release with and without its `recover` | Each once |
| SQL with forced fan-out and shuffles, new functions, counts, tables and Jaeger, in a mixed cluster | A new node answers as it does alone. An old one refuses what it does not know |
| `stratum upgrade` killed seven times in its first half second; and with both new nodes, once the format was 5 | Run again, it succeeds |
| An old leader, ingester, query node and compactor paused across the raise, then two takeovers | No write of theirs was taken. One answer, marked stale. Takeovers took about 2 s. The old query node's first request had no answer in 10 s, and its next got a 503 |
| A backup of a running old store; recoveries at level 0 without `catalog/`, `cluster/` and `commits/`; then the old release | Each record once, and `verify` passes |
| `--retention` and `--grace` unchanged, or spelled otherwise, after `stratum retention`, a restore and each recovery | The node starts. Other values are refused |
| `stratum retention` with `1m`, `1 m` and `1d1m` in a script | Exit 2 |

Not tried: stores of format 3, keys and TLS in a mixed cluster, the old `stratum ingest`, and Flight SQL.

## The changed tests

- **`ids_never_change`** has a new constant because the legacy id left the hash. It was not worked out again on the old source. But every retry across the releases, in both directions, was known: by key, uid, span and times.
- **Retries of format 3, and the salvage that now keeps 200 rows,** follow from deleting legacy ids. The answers from format 3's sample are still checked, and the regrouped retry moved to format 4's.
  A `known_issue_` test of a doubled upload went with them, since its case is now that of the 200 rows.
- **The three tests with ignored flags** are as strict. The node that joins without `cluster/` no longer has a flag of its own, which would now stop it.
- **`cursors-from-before-the-upgrade-are-called-no-cursors`** ends by design for e3ae1b8, whose binary was not at hand. It holds from 9246220c.
- The fallbacks for older nodes in `search.ts` and `Difference.tsx` are gone. Two remain in `cli/client.rs`: a day is assumed without `Stratum-Age-Max`, and `is_node` takes an ack without `Stratum-Ack`.
  9246220c sends both headers, so these now serve only a proxy that drops them.

# A second test, after registrars, the id window and purges

It ran an optimised 1c871104, unless a row names another build, on a machine of 32 cores whose load was mostly 25 to 55. Each case ran once, at a light rate.
**None ran on the later changes to recoveries and to the comparison of rows** (fe8826f9, 2d176299), but for the samples.

## Upgrades, registrars and backups

Six clients sent logs and spans of up to 26 kinds, and sent pieces of them again at every age, reordered and side by side. A census after each fault held every record to what was sent and acknowledged.
The faults were kills, pauses and terminations, and in the third run a failing bucket too. No flag sets the window of an upgraded store, so its zero was written into the cluster manifest.

| case | result |
|---|---|
| 9246220c, upgraded a node at a time, taken back, upgraded again with a window of zero, and raised. Then backed up under faults, the original deleted, and the copy served. Seed 7301: 32 faults, 36,460 rows | None lost. **Eleven groups of records were doubled.** Each had a uid, Kubernetes' attributes and no `service.name`. The changelog had that case, and now docs/upgrading.md has too. It is not fixed: the old id [loses records](id-window-attack.md) |
| The same on a8b39a2f, with a recovery, and with `service.name` on such logs until the raise. Seed 7305: 32 faults, 32,837 rows | None lost or doubled |
| Eight spread shards, a window of zero, and three of four nodes at 256 MiB. Two recoveries and a restore. Seed 7302: 33 faults, 28,776 rows | None lost or doubled |
| The same shards on four nodes of 256 MiB. 812,000 logs with cut retries, of which 5,200 were purged while 16 faults struck | Each once, none came back, and the purge was erased. The peak was 159 MiB |
| 9246220c reads, merges and verifies the indexes and summaries that the new build derived at level 0, and the reverse. Up to 625,000 logs | All 469 counts and look-ups were right |
| The sample of format 3: served, raised, purged, and either recovered or restored from a backup | Right. `stratum upgrade` refuses it until a node has run, and says so |

In the fourth run, acks resumed after these seconds, against a promise of 6. A follower was drawn at random, so the one with 0.2 probably had no shard.

| | killed | paused |
|---|---|---|
| the leader | 1.8, 1.9, 2.0, 1.7 | 3.1, 3.3, 3.6, 3.3 |
| a follower | 0.6, 0.7, 0.5, 0.6 | 2.7, 2.4, 2.3, 0.2 |

Seeds 7301 and 7302 also failed the script's rule that a retry under a key gets a plain 200. That rule is older than [the present one](../docs/deduplication.md), and was dropped for OTLP before seed 7305. That change had no second reader.

**The two releases' answers** were compared on one store, for nine commands and 412 requests, most of them phrases from the old manual. They differ in the text of `predicate`, in hints, in the baseline of `suspects`, in the output of `stratum status`,
and in the columns of `/table` without `stats` or `fields`. The changelog lacked the last. Keys, TLS, Flight SQL and the old `stratum ingest` were again not tried across releases.

## The outside checks

Of 256 scripts, 240 held. The 23 of the web UI first ran on a build without it, and held on a later one that had it. Four that ask for e3ae1b8 were given 9246220c, so they show less than they were written to.

| did not hold | why |
|---|---|
| Ten of the Collector's, and three of the loader's | Ended on purpose: [the first](the-collector-without-files.md), [the others](file-identity.md) |
| `a-collector-stopped-as-it-starts-loses-its-queue` | It starts the Collector without our script, as on 9246220c |
| `half-written-files-stay-in-a-folder` | Its control fails, as on 9246220c |
| `recover-without-checkpoints-doubles-records` | **New.** It waits for an upload that was never committed, but a small file now travels inside its commit. A copy with bodies of 4 kB reaches the case, and holds |

| sweep | result |
|---|---|
| chaos: as it is; with a window of zero and eight shards; with three shards and recoveries on a folder | held |
| restores: as it is; with a window of zero and three shards | held |
| loader, 120 histories | No line lost. **36 histories doubled lines,** which is [the known cost](file-identity.md) |
| counts, seed 730106 | **It does not pass as it is** |

The script of counts first stops at a `step_ms` that is null, as it is in 9246220c too. Past that, 107 of 2,449 answers differed, most because its oracle does not know that logs without a level are now parsed.
With `Stratum-Parse: off`, 11 of 2,571 differed on a8b39a2f. All were `bucket(duration)` of spans longer than the oracle's last bucket. On 9246220c, 17 of 2,716 differed, all in `bucket(duration)` too.

## The samples

The manual said that a sample has every kind of object. That of format 5 had no summary, checkpoint, segment of ids, tombstone or saved thing. A second sample now has those.
Its 120,000 summarized logs have no identity, which keeps it to 232 kB. Its test also passes with all clocks 400 days ahead or behind.

## A second reading

No test was weakened between 1c871104 and 5ab3fe34, as far as files of tests with removed lines show. Those changes follow new signatures or add assertions. Tests within source files were not read.

# A third test: from release 0.3, and into masking

All figures are measured, on 14 cores that compilers kept at a load of 50 to 190. So they say nothing of speed, and each case ran once. Release 0.3 is 27bda85b.

**The rig** was a script, which is not kept. Three nodes had keys and TLS, on the stand-in with S3's latency, with an id window of zero and a grace of 20 s.
Clients sent nine kinds of request: OTLP logs with uids, with fine times, under a key, and without times in two ways; spans; lines; bulk documents; and Loki's streams. They gave up on one attempt in six after 150 ms.
They resent requests of every age, and cut those of five kinds into overlapping pieces. A tenth of the records was purged in rounds, a tenth fell under a rule of 90 s, and a tenth had a card. Every two seconds or so a line tripped an alert rule.

Readers asked for rows by SQL, and for counts by SQL, histograms, tables and LogQL. Each answer was held between what had been acknowledged before it and what had been sent by its end. For about one count in seven those bounds were equal. After each stage a census checked every record by its number.

## The upgrade

It followed docs/upgrading.md: 0.3, each node replaced, each put back, each replaced again, and `stratum upgrade` while the leader was killed. Then masking was turned on and the store backed up under load. The bucket was destroyed, and the backup was copied to a new one and served.
A fault followed each step: a kill or a pause of the leader or of any node, or a bucket that failed, hung, lost its replies or was down. A whole run had 19.

| run | build | records | answers | result |
|---|---|--:|--:|---|
| a trial of the script | 0.3 alone | | | **Failed, by the script.** It did not know the words of Loki's 400 for expired entries, and retried for ever |
| seed 1, stopped after 139 s | 2fa7db6f | 253,448 | 1,068 | **Failed, by the judge.** Records stayed visible for over 3 s beyond their rule. The manual allows a minute for a change of leader, so the judge now allows 63 s |
| seed 1 | 2fa7db6f | 834,980 | 3,783 | **Failed: three logs were doubled,** and 14 counts were out of bounds. The eight of those that were printed were one too high |
| seed 2, with three shards of ids | 2fa7db6f | 960,736 | 4,169 | Held, but for five such doubles |
| seed 3 | a draft of bfb93a81, lightly optimised | 864,336 | 3,970 | The same: five |

**The doubles are [TQ7](bugs/fixed/TQ7-a-log-beside-a-refused-one-is-doubled.md),** which the manual states for data below level 3. In seed 1 a node of 0.3 stored all three, each at the edge of a piece whose next log a rule rejected.
From seed 2 on the judge excused only such a log, and only if a node of 0.3 got the piece, or the first try came below level 3 and had that neighbour rejected. No second reader has checked that change or the 63 s.

In the three whole runs nothing acknowledged was lost, nothing purged returned, and no card that was sent after masking was in the clear. The webhook heard of all 438 alerts, and of their ends. Release 0.3 verified the store after going back, and refused it after the raise. `stratum upgrade` refused beside old nodes, and named them. No drain took over 10 s.

**`stratum-lab check --upgrade-from`** ran with seed 4101 on 2fa7db6f (2.2M records), and with 4102 on the later build (0.6M). **Both failed `SnapshotLifetime`,** four times and twice, and broke no other promise.
Each time a tail's cursor got the 410 of the other release. That is by design, since the releases read a number in a search differently. But the manual's list of such searches lacked numbers, ids and quoted wildcards, and had comparisons and JSON, which do go on. It is corrected.

## Earlier formats

The seven samples of formats 3 to 6 were each unpacked into a folder and verified. Each then took retried writes, was compacted to a file or two, and was raised to level 3 and masked. It took those writes again and new ones, and a purge. Its backup was served after the store had been deleted.
At every stage the sample's rows were as they had first been read, 400 or 130,200 of them, and each new line was there once. That was on 2fa7db6f, and again on 9178df96.

## Masking, after KN128 and KN129

Both scripts first ran on 2fa7db6f, to show that they can fail.

| case | 2fa7db6f | with the fixes |
|---|---|---|
| 1,050 requests, from 15 odd origins under 10 settings: services named by Kubernetes, by a number, a list or bytes, by two cards with the same last digits, or with a card across the 255th byte. A sixth of the records was purged. All were resent under each setting, cut anew where they may be, and again after a recovery without ids | 13,984 rows where 10,500 belong | 376c1911 and 9178df96: exact, all 16 times |
| The rig, with a service's name that has a card and another that patterns match. About 16 changes of the setting, two mutes, four purges, 11 faults, a recovery and a restore. Seed 11 | 484 violations before it was stopped | 376c1911: held, with 369,396 records |
| The same with three shards, and a recovery without either copy of the ids. Seed 12 | | the draft of bfb93a81: held, with 374,088 |

The failed run of the rig also called 40 logs without a time lost. They were stored, 1.2 s before they were sent, since a node stamps by the bucket's clock. The manual allows 5 s, and now so does the judge. Its census of such logs takes no range, and was not changed.

**Fifteen notations, sent one at a time, broke KN129's fix in three ways:** a leak past a rejected line, another service's log masked whole, and YAML's lists. [All three are fixed](bugs/fixed/N-masking-misses-some-notations.md#what-the-first-fix-missed).
A value in a log of its own still stays in the clear if it is not indented, as between `<cvv>` and `</cvv>`, if its colon is on that line too, or if it is the rest of a quoted text. The manual promises only indented lines.

## The heaviest senders, and mutes

These ran on the draft of bfb93a81.

| case | result |
|---|---|
| Beside a node of 0.3 | Writes go on. The list is empty while 0.3 leads, and lacks what its nodes took |
| Another tenant, a key for some services, and masked names | Each sees only its own services and mutes. No masked name is in the status, the metrics or a node's log |
| A name with quotes, a backslash and line breaks | `promtool` reads the metrics |
| A mute, across a kill of the leader, a restore and a recovery | It holds, and SQL, searches and Loki's API name it |
| A limit of 200 kB/s, and one flood | 206 kB/s got in. A quiet service was refused 0 of 21 times |
| **Two equal floods, or one under ever new names** | 210 kB/s got in. **The quiet service was refused 33 of 42 and 38 of 45 times,** and `stratum status` listed it as over its share. Only the one heaviest service is refused first. This is now a stated limit |
