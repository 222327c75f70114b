# Journal

One file for each decision that would be costly to undo: the problem, the options with their numbers, and the wrong guesses.

| | |
|---|---|
| [bugs/](bugs/README.md), [cost-of-fixes.md](cost-of-fixes.md), [outside-checks.md](outside-checks.md) | one file for each bug; what the fixes cost; the runs against the promises |
| [testing-promises.md](testing-promises.md), [testing-alerts.md](testing-alerts.md), [testing-purges.md](testing-purges.md), [testing-queries.md](testing-queries.md), [testing-registrars.md](testing-registrars.md), [testing-sign-on.md](testing-sign-on.md), [testing-inputs.md](testing-inputs.md), [testing-loader.md](testing-loader.md), [testing-recovery.md](testing-recovery.md), [testing-search.md](testing-search.md), [testing-sql.md](testing-sql.md), [testing-upgrade.md](testing-upgrade.md), [testing-web.md](testing-web.md) | independent tests of release 0.2's changes: what was tried, and what broke |
| [leads.md](leads.md) | what was seen or suspected, and has no test yet |
| [contradictions.md](contradictions.md) | where the documents disagreed, and which sentence won |
| [memory-runs.md](memory-runs.md) | crowds, large queries and poisoned stores against the bounds on memory |
| [lab-runs.md](lab-runs.md) | the checker's runs after those fixes, and why some failed |
| [record-ids.md](record-ids.md) | ids of 128 bits that last as long as their rows |
| [catalog.md](catalog.md) | a leased leader on SlateDB, and what it was chosen over |
| [sick-nodes.md](sick-nodes.md) | takeovers in two seconds, health judged against peers, and a full bucket |
| [accidents.md](accidents.md) | why a wrong clock, an older catalog or a mistyped retention destroys nothing |
| [id-window.md](id-window.md), [id-window-attack.md](id-window-attack.md) | stored rows answer old retries, so that most ids expire; what an independent test of that found |
| [quick-acks.md](quick-acks.md), [admission.md](admission.md), [compactor-cpu.md](compactor-cpu.md) | files that travel inside their commits; whom to refuse under overload; the compactor's profile |
| [registrars.md](registrars.md), [retry-floods.md](retry-floods.md) | taking ids out of the leader; why retries fed themselves, and the limits that answer it |
| [summary-lag.md](summary-lag.md) | summaries after half the wait, and two failed ways to merge late rows sooner |
| [purges.md](purges.md), [retention-rules.md](retention-rules.md), [usage.md](usage.md) | a tombstone for each row; classes that expire without a rewrite; exact counts times sampled sizes |
| [last-commit.md](last-commit.md), [backup.md](backup.md) | telling a rolled-back commit from a crash; backing up a running store |
| [feature-level.md](feature-level.md) | shutting out a release that cannot be changed, and where rolling upgrades begin |
| [file-layout.md](file-layout.md) | what is in a data file |
| [equal-times.md](equal-times.md) | the order of logs that have the same time |
| [stripes.md](stripes.md) | narrow columns side by side, and what that costs a look-up |
| [template-column.md](template-column.md) | finding words without reading bodies, and why bodies are not sorted by template |
| [lineage.md](lineage.md) | finding the live files and the stored ids without the catalog; `stratum recover` |
| [encodings.md](encodings.md), [open-files.md](open-files.md) | formats that can grow; times and attributes that other engines read rightly |
| [query-engine.md](query-engine.md) | DataFusion above, our own scan below |
| [scan-request.md](scan-request.md) | one typed way into stored data, and what becomes of SQL that it cannot say |
| [progress.md](progress.md) | answers so far, by running a query again over what its scans have yielded |
| [sql-answers.md](sql-answers.md) | where DataFusion answers wrongly, and how DuckDB showed it |
| [sql-lists.md](sql-lists.md) | closed lists of functions, casts and rules for SQL |
| [dividing-sums.md](dividing-sums.md) | how a sum divides as a decimal without changing its type |
| [window.md](window.md), [late-rows.md](late-rows.md) | the newest rows as blocks in memory, and why they first collapsed; late rows apart, and on every node |
| [isolation.md](isolation.md), [shared-searches.md](shared-searches.md) | what scans and bursts take from small queries; equal searches share a run |
| [counts-by-object.md](counts-by-object.md), [segments-at-home.md](segments-at-home.md), [regexes-on-templates.md](regexes-on-templates.md) | terms cached by object; a busy service's counts on all nodes; a DFA over templates |
| [index-probes.md](index-probes.md), [rounds-for-rows.md](rounds-for-rows.md) | reading an index without its footer; counting beside the waves |
| [local-tier.md](local-tier.md), [query-waits.md](query-waits.md) | copying each new object to one query node; the queue for a core, the lease, hedging and outages |
| [cheap-counts.md](cheap-counts.md) | what counts and percentiles cost, caches keyed by what is read, and the old edge of exact bounds |
| [query-costs.md](query-costs.md) | where the CPU of queries goes, and five changes that were not kept |
| [planning.md](planning.md), [whole-rows.md](whole-rows.md), [long-repeats.md](long-repeats.md) | partitions of the catalog; what one scattered row costs; patterns with long repeats |
| [rows-by-counts.md](rows-by-counts.md) | finding the newest and the slowest rows through summaries |
| [shuffles.md](shuffles.md) | Large joins and groups on all nodes, and spilling on one |
| [own-traces.md](own-traces.md) | How Stratum traces itself |
| [sql-workers.md](sql-workers.md) | SQL in processes that can be killed, and what that costs |
| [id-index.md](id-index.md) | finding a trace or an id anywhere in history |
| [rollups.md](rollups.md) | counts without reading rows, and remembered partial results |
| [summaries.md](summaries.md) | exact counts of words, phrases and fields, without reading rows |
| [summary-cost.md](summary-cost.md) | the bytes and CPU that summaries take, and the rewrites that were saved to pay for them |
| [attribute-names.md](attribute-names.md) | summaries of millions of attribute names |
| [segments.md](segments.md) | any filter within one service, from counts by shape and their projections |
| [newest-minutes.md](newest-minutes.md) | the files that no index covers yet |
| [fan-out.md](fan-out.md) | sharing a scan among nodes, and why not by datafusion-distributed |
| [query-priority.md](query-priority.md) | keeping large queries out of the way of small ones |
| [ingest.md](ingest.md), [write-cost.md](write-cost.md) | decoding, admission and acks; what a record costs to write |
| [file-identity.md](file-identity.md) | which lines of a loaded file are the same lines, however they are read |
| [following.md](following.md), [the-collector-without-files.md](the-collector-without-files.md) | shipping files as they grow, and why the Collector no longer does |
| [input-speed.md](input-speed.md) | where the time of `stratum ingest`, a long `stratum search` and the parser goes |
| [parsing-at-the-server.md](parsing-at-the-server.md), [lines-that-were-lost-or-misread.md](lines-that-were-lost-or-misread.md) | one parser for every input, without touching identity; cut lines, archives within text, and zones |
| [retries.md](retries.md) | which repeats are retries, and where their ids are kept |
| [acks.md](acks.md) | flushing at once while a budget of PUTs lasts |
| [compaction.md](compaction.md) | which files merge, and when |
| [deriving.md](deriving.md) | summarizing files, and replacing lost indexes, without rewriting data |
| [small-files.md](small-files.md) | 500 ingesters, and ten minutes without a compactor |
| [throttling.md](throttling.md) | a bucket that says to slow down, and why a refusal is not damage |
| [cache.md](cache.md) | reading the bucket |
| [catalog-at-scale.md](catalog-at-scale.md), [index-at-scale.md](index-at-scale.md), [full-rate.md](full-rate.md) | thirty days of catalog, fourteen of index, and the full rate on real machines |
| [search-language.md](search-language.md), [web-ui.md](web-ui.md) | what people type and see |
| [members.md](members.md), [two-readings.md](two-readings.md) | members of lists and maps without losing the shortcuts; when only the rows can tell what a search means |
| [web-ui-times.md](web-ui-times.md) | why only a range that ends now is rounded, and what a link carries |
| [jaeger-limits.md](jaeger-limits.md) | Jaeger's parameters, huge traces, estimates and stale answers |
| [tokens.md](tokens.md) | one rule for words in any script |
| [suspects.md](suspects.md), [steps-and-patterns.md](steps-and-patterns.md) | naming the cause of a spike; pipes, patterns and relations within one scan |
| [suspects-at-the-defaults.md](suspects-at-the-defaults.md) | finding the cause in any range that holds the incident |
| [clients.md](clients.md), [access.md](access.md) | what real clients taught; keys, tenants and TLS |
| [safe-defaults.md](safe-defaults.md) | revoked and late keys, a folder's modes, and the slow-query log |
| [simulation.md](simulation.md), [checker.md](checker.md), [faults.md](faults.md), [bad-input.md](bad-input.md), [end-to-end-tests.md](end-to-end-tests.md) | how the promises are tested, and what that found |
| [overload.md](overload.md) | keeping acks up when five times too much is offered |
| [level-memory.md](level-memory.md) | what made memory creep, and mimalloc against jemalloc |
| [starved.md](starved.md) | why a node that is short of processor time is late, and neither unavailable nor partial |
| [outside-references.md](outside-references.md) | holding summaries to DuckDB, and measuring them on real logs |
| [build-time.md](build-time.md) | what each step took off a rebuild |
| [sign-on.md](sign-on.md), [node-keys.md](node-keys.md), [audit-trail.md](audit-trail.md) | one place for limits to services; a node proves that it can write the bucket; a trail that keeps no value |
| [saved-documents.md](saved-documents.md), [alerts.md](alerts.md) | where dashboards and rules are kept; alerts that miss nothing without a lease |
| [other-stores.md](other-stores.md), [packages.md](packages.md) | GCS, Azure, R2 and Ceph behind one client; how each package is tested |
| [true-rate.md](true-rate.md), [benchmark-runs.md](benchmark-runs.md) | the benchmark at 1.9M records a second, and where the time goes; earlier runs of the smaller ones |
| [real-machines.md](real-machines.md) | the true rate with real ingest, over a real network |
| [benchmark.md](benchmark.md), [lifelike-benchmarks.md](lifelike-benchmarks.md), [synthesised-past.md](synthesised-past.md), [s3-stand-in.md](s3-stand-in.md), [clickhouse.md](clickhouse.md) | how speed is measured |

The prototypes that the design was first measured on are in commit 8ffcbfd.

## The baseline

Every gain is measured against a baseline, commit 1f0fa11. It has no indexes, rollups or hedging.
Both runs below are 20M records over 14 days on three nodes that share 8 cores, with 50,000 records a second coming in, for two
minutes, once. The machine was busy with other work, on those cores too; [docs/benchmarks.md](../docs/benchmarks.md) has quiet runs.

Ten engineers: `stratum-lab bench --records 20M --engineers 10 --dashboards 0`

| kind              | queries | failed | wrong | p50 ms | p99 ms | requests | MB read |
|-------------------|--------:|-------:|------:|-------:|-------:|---------:|--------:|
| trace-old         |      15 |      0 |     0 |    215 |    376 |    131.2 |    5.63 |
| trace-new         |      12 |      0 |     0 |    186 |    313 |    110.6 |    2.54 |
| trace-unknown     |      14 |      0 |     0 |    180 |    480 |    112.4 |    2.60 |
| trace-logs        |      13 |      0 |     0 |    689 |   1062 |   1179.8 |    8.31 |
| errors-by-service |      20 |      0 |     0 |    198 |    305 |    197.9 |   10.60 |
| newest-lines      |      18 |      0 |     0 |    247 |    395 |     20.3 |    2.02 |
| histogram         |      11 |      0 |     0 |    137 |    193 |     16.7 |    0.79 |
| word              |      11 |      0 |     0 |    225 |    391 |     18.9 |    4.43 |
| id                |      24 |      0 |     0 |   1231 |   1800 |    612.5 |  400.50 |
| lines-around      |      20 |      0 |     0 |    110 |    387 |     16.0 |    2.60 |
| errors-by-facet   |      16 |      0 |     0 |    123 |    323 |     19.9 |    1.00 |
| status-codes      |      12 |      0 |     0 |     81 |    183 |     12.7 |    0.52 |
| trace-search      |      18 |      0 |     0 |    464 |    856 |    119.6 |   16.82 |
| latency           |       7 |      0 |     0 |     81 |    209 |     13.9 |    0.87 |
| (substring)       |       5 |      0 |     0 |    313 |    428 |     20.8 |    4.75 |
| (ad-hoc)          |       2 |      0 |     0 |    182 |    200 |     64.0 |    1.52 |
| (join)            |       2 |      0 |     0 |    143 |    385 |     64.5 |   13.77 |

    store:   20003053 records in 33 files, backlog 0; 671 MB, 33.6 bytes a record (212 raw), written 2.8 times
    ingest:  50092 records/s; ack p50 603 ms, p99 917 ms, 0 retries; written 4.0 times; ended with 75 files, backlog 46
    cpu:     nodes 1.15 cores, 43041 records a CPU-second, largest 1317 MB; benchmark and S3 0.26 cores
    answers: 0 wrong, 0 failed, 0 stale
    worst everyday p99: 1800 ms (id)

200 engineers and 20 dashboards: `stratum-lab bench --records 20M`

| kind              | queries | failed | wrong | p50 ms | p99 ms | requests | MB read |
|-------------------|--------:|-------:|------:|-------:|-------:|---------:|--------:|
| trace-old         |     299 |      0 |     0 |    306 |   2554 |    122.9 |    5.55 |
| trace-new         |     250 |      0 |     0 |    241 |    634 |    129.4 |    3.56 |
| trace-unknown     |     256 |      0 |     0 |    229 |    593 |    124.2 |    3.30 |
| trace-logs        |     262 |      2 |     0 |    714 |   4884 |   1076.1 |    6.99 |
| errors-by-service |     333 |     52 |     0 |    814 |    inf |    161.9 |    8.90 |
| newest-lines      |     368 |      5 |     0 |    214 |    inf |     11.0 |    1.76 |
| histogram         |     332 |     34 |     0 |    178 |    inf |     15.7 |    0.97 |
| word              |     330 |      3 |     0 |    287 |   3149 |     16.8 |    4.84 |
| id                |     265 |      1 |     0 |   4011 |  27269 |    559.7 |  394.98 |
| lines-around      |     235 |      4 |     0 |    151 |    inf |      7.8 |    1.72 |
| errors-by-facet   |     426 |      2 |     0 |    197 |   1251 |     24.9 |    1.27 |
| status-codes      |     343 |     49 |     0 |    193 |    inf |     17.6 |    0.72 |
| trace-search      |     338 |      2 |     0 |    600 |   7832 |    121.3 |   15.24 |
| latency           |     362 |      0 |     0 |    166 |   1086 |     13.0 |    0.86 |
| (substring)       |      67 |      0 |     0 |    192 |   1411 |     16.2 |    4.35 |
| (regex)           |      80 |      0 |     0 |    218 |   2546 |     15.6 |    4.10 |
| (ad-hoc)          |      77 |      0 |     0 |    175 |   1262 |     33.5 |    1.20 |
| (join)            |      62 |      4 |     0 |    387 |    inf |     54.4 |   12.35 |

    store:   20000671 records in 33 files, backlog 0; 671 MB, 33.6 bytes a record (212 raw), written 2.8 times
    ingest:  49917 records/s; ack p50 672 ms, p99 1103 ms, 0 retries; written 3.4 times; ended with 89 files, backlog 60
    cpu:     nodes 7.06 cores, 6667 records a CPU-second, largest 2089 MB; benchmark and S3 1.58 cores
    answers: 0 wrong, 158 failed, 0 stale
    worst everyday p99: inf ms (status-codes)

A failed query counts as an endless wait. The failures that were printed were all refusals for want of memory: searches for an id
read 400 MB each, and their read-ahead took the pool that other queries needed.
