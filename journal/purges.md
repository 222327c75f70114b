# Purges

## The problem

A card number is logged, or a customer asks to be forgotten. The records must leave every answer, and then every byte, and no other record may.
Nothing in Stratum could be subtracted from: data files are immutable, and indexes, rollups and summaries merge up to a day and name no files.
Rows also come back by design: through a retry whose ids have expired, and through a recovery that takes in any file that it finds.

**The floor** (computed) is one search, and one download and upload of each file that has a record: 1 s and 256 MB for each at 250 MB/s each way. Only row groups with a record need decoding, at about 1.5 µs a row.

## The design

The search runs once, on the node that is asked. For each row that it finds, a *tombstone* has the service, the time, a hash of the content and what the row's id is made from.
The tombstones are one object, which the catalog lists with the purge's state. Three readers use it: the compactor to know the rows, an ingester to take a retry for stored, and a recovery to purge whatever it takes in.

| question | chosen | the alternative, and why not |
|---|---|---|
| what is stored | a tombstone for each row, 37 bytes | the search. It quotes the secret, so it would itself need erasing, and then a retry or a recovery could not use it. Its meaning also changes between releases |
| when rows vanish | as their files are replaced, within seconds | at once, by adding `NOT search` to every query. No summary can answer under an arbitrary predicate, so all the tenant's counts would become scans until the last file was done |
| counts, until summaries are derived again | their entries name a *stale region* of up to 32 services and whole minutes, which queries read from rows | to swap files and summaries in one version: `removed` would wait for the day's summaries, hours at full size. To subtract: the sketches of durations cannot, and the secret's text stays in them |
| a merge that races with the rewrite | rounds, until one snapshot has only clean files | to stop merges, which piles up small files, or to teach each merge about purges, where one that forgot would keep a row |
| later records that match | are kept. A file whose oldest input is newer than the search is skipped | a standing filter, which is a job for [the Collector](../docs/collector.md#masking-at-the-collector) |
| small files inside the catalog's log | encrypted, and the key deleted | to force SlateDB to compact, which promises nothing about its log or about tables that it has no reason to merge |
| caches | emptied whole, once for each erasure | by object. Their keys cannot be listed that way |
| files that may be the last copy of other records | `erased` waits, and the log says why | to delete them, which could lose acknowledged records |

Only the chosen designs were built. The others were rejected by reasoning.

## What it costs

`bench/purge.py --records 60M`, once, on one node of 8 cores that compilers also used, with the load's merges still under way. The target is `removed` within a minute among 200M records.

| one trace: 40 logs in a file of 31 MB | |
|---|--:|
| found | 0.4 s |
| `removed` | 3.0 s |
| derived again, and all merged | about 100 s more |

Two later runs, once each. On 3465b9e8 and four busy cores, a load was stopped at 79.5M records for want of space, in 1,448 files that were still being merged. A trace's 32 logs were found in 3.3 s and `removed` after 7.6 s, for 6.8 CPU-seconds. The backlog was not empty two minutes later.
On 8eb1639b and ten quiet cores, a purge among 200M records reached `removed`, and the count after it was right. [Its time was lost](side-by-side.md#what-went-wrong). The load and the purge together took under 400 s.

At 1.9M records a second (computed), a file of 256 MB takes about 2 s if few of its row groups change, and 15 s if all do. **Deriving again is what costs.** Summaries must count each row once, so the times are widened until no file reaches out of them,
which on a busy day is the whole day: 164 billion records at about 4 µs, or 180 core-hours, and 5.7 TB of reads. The next step is to derive again only the purged rows' services, and to copy the other services' segments.

## What was wrong at first

| found by | the fault | the fix |
|---|---|---|
| the simulation | A recovery that purged one file twice, or purged a foreign file, left one that nothing accounted for. It was never deleted, so the purge was never erased | The recovery accounts for what it replaces |
| the simulation | An old copy of a commit stays while any older file is unmerged, and held up `erased` as long | The leader writes a newer one, and a checkpoint |

## Under faults

`faults::purges_and_rules_hold_under_the_faults_of_seed_4` has run twice, with the same seed, load and limits. No promise about removing was broken in either.

| the machine | purges erased | outcome |
|---|--:|---|
| a load of about 100, before registrars | 208 | **Failed** `DamageNamed` and `Recovers`: two audits' queries kept running out of their 5 s. Three quarters of all queries failed. The load is the likely cause, which was not proved |
| less busy, with registrars | 91 | Passed |
