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
