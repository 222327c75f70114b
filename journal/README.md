# The design journal

Each file records one decision: the problem, the options with their numbers, the wrong guesses, and why one was chosen.
The files are history, so their figures and names are those of their day. [The manual](../docs/README.md) and [ARCHITECTURE.md](../ARCHITECTURE.md) describe the present.
A benchmark script or example that they name, and that is no longer here, is in commit 27bda85b.

## Where to start

These eight, in order, explain why Stratum has its shape.

1. [catalog.md](catalog.md): how to commit transactions with only a bucket.
2. [retries.md](retries.md): how to store a retry once, when the protocol gives requests no id.
3. [file-layout.md](file-layout.md): what a data file holds.
4. [query-engine.md](query-engine.md): why DataFusion plans SQL, but does not scan.
5. [summaries.md](summaries.md): how to count words exactly without reading rows.
6. [true-rate.md](true-rate.md): the main benchmark, and where the time goes at full size.
7. [checker.md](checker.md): how the guarantees are checked under faults.
8. [clickhouse.md](clickhouse.md): a comparison that we first got wrong.

## The catalog, and surviving faults

| files | subject |
|---|---|
| [catalog.md](catalog.md) | a leased leader on SlateDB, and what it was chosen over |
| [catalog-at-scale.md](catalog-at-scale.md), [index-at-scale.md](index-at-scale.md), [full-rate.md](full-rate.md) | thirty days of catalog, fourteen of index, and the full rate on real machines |
| [sick-nodes.md](sick-nodes.md) | takeovers in two seconds, health judged against peers, and a full bucket |
| [slow-nodes.md](slow-nodes.md) | a query node that gets a fraction of its cores, and one prober for each peer |
| [accidents.md](accidents.md) | why a wrong clock, an older catalog or a mistyped retention destroys nothing |
| [lineage.md](lineage.md) | finding the live files and the stored ids without the catalog; `stratum recover` |
| [last-commit.md](last-commit.md), [backup.md](backup.md) | telling a rolled-back commit from a crash; backing up a running store |
| [feature-level.md](feature-level.md) | shutting out a release that cannot be changed, and where rolling upgrades begin |
| [what-a-row-remembers.md](what-a-row-remembers.md) | wider links, and the key and the sorted block in a row |
| [two-levels.md](two-levels.md), [ids-in-rows.md](ids-in-rows.md) | writing only at two feature levels; the column by which records without a time get lost ids back |

## Writing and deduplication

| files | subject |
|---|---|
| [ingest.md](ingest.md), [write-cost.md](write-cost.md) | decoding, admission and acks; what a record costs to write |
| [acks.md](acks.md) | flushing at once while a budget of PUTs lasts |
| [acks-at-scale.md](acks-at-scale.md) | hedges, threads and more flushes for a busy store; why resources are not cached |
| [writes-at-full-size.md](writes-at-full-size.md) | a record's CPU time and its ack at 600,000 a second, beside release 0.3 |
| [quick-acks.md](quick-acks.md), [admission.md](admission.md), [compactor-cpu.md](compactor-cpu.md) | files that travel inside their commits; whom to refuse under overload; the compactor's profile |
| [storm-control.md](storm-control.md) | why admission swung in a storm; debt from the ack, and a ceiling for each node |
| [retries.md](retries.md) | which repeats are retries, and where their ids are kept |
| [record-ids.md](record-ids.md) | ids of 128 bits that last as long as their rows |
| [ledger.md](ledger.md) | each row that is left out as a retry spends one stored copy |
| [one-rule-for-retries.md](one-rule-for-retries.md) | ids give the evidence and rows the count, which replaced that ledger |
| [id-window.md](id-window.md), [id-window-attack.md](id-window-attack.md) | stored rows answer old retries, so that most ids expire; what an independent test of that found |
| [ids-written-once.md](ids-written-once.md) | keeping late ids apart, so that the others are never merged |
| [bounded-retries.md](bounded-retries.md) | a bound on what a retry reads, and what that gives up |
| [registrars.md](registrars.md), [retry-floods.md](retry-floods.md) | taking ids out of the leader; why retries fed themselves, and the limits that answer it |
| [overload.md](overload.md) | keeping acks up when five times too much is offered |

## Inputs and parsing

| files | subject |
|---|---|
| [file-identity.md](file-identity.md) | which lines of a loaded file are the same lines, however they are read |
| [following.md](following.md), [the-collector-without-files.md](the-collector-without-files.md) | shipping files as they grow, and why the Collector no longer does |
| [following-through-races.md](following-through-races.md) | the follower's races with logrotate, and the model that found them |
| [following-by-patterns.md](following-by-patterns.md) | why the follower no longer guesses at rotated names, and when it asks for a pattern |
| [an-id-for-each-line.md](an-id-for-each-line.md) | the node joins the lines of a stack trace, after it has decided which are new |
| [stack-traces.md](stack-traces.md) | joining lines into one log, without storing a line of a growing file twice |
| [one-open-log-for-each-writer.md](one-open-log-for-each-writer.md) | giving a crash its own service, time and level |
| [trace-ids-of-logs.md](trace-ids-of-logs.md) | one reader of traces' ids for every input |
| [logs-without-line-feeds.md](logs-without-line-feeds.md) | reading JSON arrays and lines that end in a return, without moving any other line's uid |
| [input-speed.md](input-speed.md) | where the time of `stratum ingest`, a long `stratum search` and the parser goes |
| [parsing-at-the-server.md](parsing-at-the-server.md), [lines-that-were-lost-or-misread.md](lines-that-were-lost-or-misread.md) | one parser for every input, without touching identity; cut lines, archives within text, and zones |
| [small-fixes-of-inputs.md](small-fixes-of-inputs.md) | Fluent Bit's endless resends, naming a throttled tenant, and the audit writer's final refusals |
| [large-records.md](large-records.md) | why the node cuts a forwarder's large records, and how |
| [clients.md](clients.md), [access.md](access.md) | what real clients taught; keys, tenants and TLS |

## Files and compaction

| files | subject |
|---|---|
| [file-layout.md](file-layout.md) | what is in a data file |
| [stripes.md](stripes.md) | narrow columns side by side, and what that costs a look-up |
| [template-column.md](template-column.md) | finding words without reading bodies, and why bodies are not sorted by template |
| [equal-times.md](equal-times.md) | the order of logs that have the same time |
| [encodings.md](encodings.md), [open-files.md](open-files.md) | formats that can grow; times and attributes that other engines read rightly |
| [tokens.md](tokens.md) | one rule for words in any script |
| [compaction.md](compaction.md), [hours.md](hours.md) | which files merge, and when; keeping files and merging level across the end of an hour |
| [deriving.md](deriving.md) | summarizing files, and replacing lost indexes, without rewriting data |
| [small-files.md](small-files.md) | 500 ingesters, and ten minutes without a compactor |
| [summary-lag.md](summary-lag.md) | summaries after half the wait, and two failed ways to merge late rows sooner |

## Indexes, rollups and summaries

| files | subject |
|---|---|
| [id-index.md](id-index.md) | finding a trace or an id anywhere in history |
| [index-probes.md](index-probes.md), [rounds-for-rows.md](rounds-for-rows.md) | reading an index without its footer; counting beside the waves |
| [trace-search.md](trace-search.md) | what a search for traces waited for: a hedging threshold that oscillated, and one thread |
| [trace-search-steps.md](trace-search-steps.md) | its roofline and its steps at full size: probes on peers, tags in their usual place, fuller waves |
| [pages-from-lists.md](pages-from-lists.md) | the newest and the slowest rows, from the lists of their terms and each count's longest span |
| [pages-at-full-size.md](pages-at-full-size.md) | what the slowest pages, every p95 and a search of text spend, step by step |
| [rollups.md](rollups.md) | counts without reading rows, and remembered partial results |
| [summaries.md](summaries.md) | exact counts of words, phrases and fields, without reading rows |
| [segments.md](segments.md) | any filter within one service, from counts by shape and their projections |
| [summary-cost.md](summary-cost.md) | the bytes and CPU that summaries take, and the rewrites that were saved to pay for them |
| [attribute-names.md](attribute-names.md) | summaries of millions of attribute names |
| [cheap-counts.md](cheap-counts.md) | what counts and percentiles cost, caches keyed by what is read, and the old edge of exact bounds |
| [adding-up.md](adding-up.md) | filtering rollups first, percentiles on all cores, and a negation as the total less the term |
| [counts-by-object.md](counts-by-object.md), [segments-at-home.md](segments-at-home.md), [regexes-on-templates.md](regexes-on-templates.md) | terms cached by object; a busy service's counts on all nodes; a DFA over templates |
| [timelines.md](timelines.md) | counting the edges of exact ranges from codes in order of time, and why those objects can simply be dropped |
| [rows-by-counts.md](rows-by-counts.md) | finding the newest and the slowest rows through summaries |

## Running queries

| files | subject |
|---|---|
| [query-engine.md](query-engine.md) | DataFusion above, our own scan below |
| [query-costs.md](query-costs.md) | where the CPU of queries goes, and five changes that were not kept |
| [exact-edges.md](exact-edges.md) | sharing both edges of an exact range between viewers, and a gap in the first summary |
| [overload-tails.md](overload-tails.md) | the tail is the dashboards' burst; searches that recur give way |
| [scan-request.md](scan-request.md) | one typed way into stored data, and what becomes of SQL that it cannot say |
| [planning.md](planning.md), [whole-rows.md](whole-rows.md), [long-repeats.md](long-repeats.md) | partitions of the catalog; what one scattered row costs; patterns with long repeats |
| [newest-minutes.md](newest-minutes.md) | the files that no index covers yet |
| [window.md](window.md), [late-rows.md](late-rows.md) | the newest rows as blocks in memory, and why they first collapsed; late rows apart, and on every node |
| [exact-bounds-under-load.md](exact-bounds-under-load.md) | the loops by which exact bounds collapsed, and what ends each; why a later viewer paid as the first; what building the window costs |
| [window-follower.md](window-follower.md), [sentences-in-flushes.md](sentences-in-flushes.md) | only the follower builds the window, within a horizon, and a service reads only its own rows; ingesters cut bodies into words |
| [fan-out.md](fan-out.md) | sharing a scan among nodes, and why not by datafusion-distributed |
| [query-priority.md](query-priority.md) | keeping large queries out of the way of small ones |
| [isolation.md](isolation.md), [shared-searches.md](shared-searches.md) | what scans and bursts take from small queries; equal searches share a run |
| [standing-results.md](standing-results.md), [scan-lane.md](scan-lane.md) | a repeated request is topped up at its home; a scan is known by its plan |
| [what-is-left-after-homes.md](what-is-left-after-homes.md) | why scans stay in front, exact bounds collapse and footers stay dear; the cures, none yet built |
| [one-scheduler.md](one-scheduler.md) | people before panels before scans; the allowance; admission that starts queries only as fast as they end |
| [progress.md](progress.md) | answers so far, by running a query again over what its scans have yielded |
| [starved.md](starved.md) | why a node that is short of processor time is late, and neither unavailable nor partial |
| [level-memory.md](level-memory.md) | what made memory creep, and mimalloc against jemalloc |

## The bucket and its caches

| files | subject |
|---|---|
| [cache.md](cache.md) | reading the bucket |
| [local-tier.md](local-tier.md), [query-waits.md](query-waits.md) | copying each new object to one query node; the queue for a core, the lease, hedging and outages |
| [homes.md](homes.md) | removing that tier; homes keep footers and open their files; lazy footers; a cheaper GET |
| [cheaper-gets.md](cheaper-gets.md) | sending the usual GET without the general client; footers decoded in place; opening no further ahead than is read |
| [throttling.md](throttling.md) | a bucket that says to slow down, and why a refusal is not damage |
| [two-faults-of-buckets.md](two-faults-of-buckets.md) | throttling within a 200, and a first start in a crowded bucket |
| [other-stores.md](other-stores.md), [packages.md](packages.md) | GCS, Azure, R2 and Ceph behind one client; how each package is tested |

## SQL

| files | subject |
|---|---|
| [sql-answers.md](sql-answers.md) | where DataFusion answers wrongly, and how DuckDB showed it |
| [sql-lists.md](sql-lists.md) | closed lists of functions, casts and rules for SQL |
| [one-value-one-order.md](one-value-one-order.md) | how filters, sorts, measures, groups and `/values` came to agree on a field |
| [dividing-sums.md](dividing-sums.md) | how a sum divides as a decimal without changing its type |
| [sql-workers.md](sql-workers.md) | SQL in processes that can be killed, and what that costs |
| [shuffles.md](shuffles.md) | Large joins and groups on all nodes, and spilling on one |

## Searches, the web UI and alerts

| files | subject |
|---|---|
| [search-language.md](search-language.md), [web-ui.md](web-ui.md) | what people type and see |
| [loki-queries.md](loki-queries.md) | what is kept of a pushed line, where LogQL's stages run, and why its windows cost a second request |
| [logql-by-lokis-source.md](logql-by-lokis-source.md) | line breaks, parsers that stop early and derived labels, where Loki's source and its manual differ |
| [loki-from-summaries.md](loki-from-summaries.md) | how summaries rule out the edges of windows and list streams, with no flag for older ones |
| [members.md](members.md), [two-readings.md](two-readings.md) | members of lists and maps without losing the shortcuts; when only the rows can tell what a search means |
| [invariants-of-queries.md](invariants-of-queries.md) | each row counted once, and no query without a principal, as an assertion and a type |
| [habits-in-searches.md](habits-in-searches.md), [spans-without-an-end.md](spans-without-an-end.md) | LogQL, ids, numbers and times as people type them; a duration that is unknown |
| [web-ui-times.md](web-ui-times.md) | why only a range that ends now is rounded, and what a link carries |
| [web-ui-in-an-incident.md](web-ui-in-an-incident.md) | what a request and a process are, merging two editors' drafts, and which columns a chart draws |
| [jaeger-limits.md](jaeger-limits.md) | Jaeger's parameters, huge traces, estimates and stale answers |
| [suspects.md](suspects.md), [steps-and-patterns.md](steps-and-patterns.md) | naming the cause of a spike; pipes, patterns and relations within one scan |
| [suspects-at-the-defaults.md](suspects-at-the-defaults.md) | finding the cause in any range that holds the incident |
| [alerts-close-the-past.md](alerts-close-the-past.md), [alerts-delivery.md](alerts-delivery.md) | why an edit closes a rule's past, and what thousands of seeds found; repeated ends and templates |
| [alerts-late-records-correct.md](alerts-late-records-correct.md) | why the end of a late alert is held, why silence waits after an outage, and how a failure outlives its node |
| [alerts-after-a-kill.md](alerts-after-a-kill.md) | why each window's result is written, why a new owner asks Alertmanager what it has, and how strict the models are |
| [saved-documents.md](saved-documents.md), [alerts.md](alerts.md), [alerts-by-name.md](alerts-by-name.md) | where dashboards and rules are kept; alerts without a lease, and their redesign after thirty bugs |
| [own-traces.md](own-traces.md) | How Stratum traces itself |

## Access and removal

| files | subject |
|---|---|
| [safe-defaults.md](safe-defaults.md) | revoked and late keys, a folder's modes, and the slow-query log |
| [sign-on.md](sign-on.md), [node-keys.md](node-keys.md), [audit-trail.md](audit-trail.md) | one place for limits to services; a node proves that it can write the bucket; a trail that keeps no value |
| [sessions-after-a-restore.md](sessions-after-a-restore.md) | why a restore ends all sessions, and how without any node's clock |
| [masking.md](masking.md) | masking on the node: hashes that give no card away, and retries across a change of the setting |
| [masking-rules.md](masking-rules.md) | where a value ends, and which fields lose what their line loses |
| [purge-sweeps.md](purge-sweeps.md), [card-masking.md](card-masking.md) | what a purge erases beside records, and what it reports; a check digit in regular expressions |
| [idle-rules.md](idle-rules.md) | a rule has a floor only once the leader has read a row below it |
| [purges.md](purges.md), [retention-rules.md](retention-rules.md), [usage.md](usage.md) | a tombstone for each row; classes that expire without a rewrite; exact counts times sampled sizes |

## Measuring speed

| files | subject |
|---|---|
| [final-numbers.md](final-numbers.md) | release 0.4's figures, beside 0.3, the first version and ClickHouse; why the storm's writes are slow; what got slower |
| [where-the-time-goes.md](where-the-time-goes.md) | release 0.3 at full size, beside the hardware's limit; five flaws of the benchmark, mended |
| [time-after-homes.md](time-after-homes.md) | the same table after homes, lists, timelines and standing results; what stands in the way of 500 ms |
| [time-after-the-scheduler.md](time-after-the-scheduler.md) | the same after one scheduler, admission and cheaper GETs, in turn with the commit before them; a storm |
| [last-tuning.md](last-tuning.md) | sharing the places of the slowest spans among files; ways of keeping scans off a core, none of which was kept |
| [true-rate.md](true-rate.md), [benchmark-runs.md](benchmark-runs.md) | the benchmark at 1.9M records a second, and where the time goes; earlier runs of the smaller ones |
| [real-machines.md](real-machines.md) | the true rate with real ingest, over a real network |
| [half-an-hour.md](half-an-hour.md) | that rate for 30 minutes, in a storm, and with twice the query nodes: what broke at the turn of the hour |
| [benchmark.md](benchmark.md), [lifelike-benchmarks.md](lifelike-benchmarks.md), [synthesised-past.md](synthesised-past.md), [s3-stand-in.md](s3-stand-in.md), [clickhouse.md](clickhouse.md) | how speed is measured |
| [side-by-side.md](side-by-side.md), [sizing-runs.md](sizing-runs.md) | release 0.2 beside 0.1, ClickHouse and the first version; the runs behind the month's bill |
| [baseline.md](baseline.md) | the first version, against which gains are measured |
| [outside-references.md](outside-references.md) | holding summaries to DuckDB, and measuring them on real logs |
| [build-time.md](build-time.md) | what each step took off a rebuild |
| [ci-and-crates.md](ci-and-crates.md) | how the tests' stages run side by side, and how `api` was split |

## Testing, and what it found

| files | subject |
|---|---|
| [simulation.md](simulation.md), [checker.md](checker.md), [faults.md](faults.md), [bad-input.md](bad-input.md), [end-to-end-tests.md](end-to-end-tests.md) | how the promises are tested, and what that found |
| [bugs/](bugs/README.md), [cost-of-fixes.md](cost-of-fixes.md), [outside-checks.md](outside-checks.md) | one file for each bug, with the fixed ones in [a folder of their own](bugs/fixed/); what the fixes cost; the runs against the promises |
| [thresholds.md](thresholds.md), [changed-tests-since-0.2.md](changed-tests-since-0.2.md), [testing-since-0.2.md](testing-since-0.2.md) | reaching the code for large data in small tests; a second reading of changed tests; what was run against the fixes |
| [compared-as-sent.md](compared-as-sent.md) | purges and retries that hold whatever the parser does, without keeping old parsers |
| [lasting-pairs.md](lasting-pairs.md), [backups-and-late-writes.md](backups-and-late-writes.md) | two redesigns that testing forced: an id window that changes no outcome; whole backups, and harmless late writes |
| [testing-since-0.4.md](testing-since-0.4.md), [changed-tests-since-0.4.md](changed-tests-since-0.4.md) | the bugs of release 0.4, and those that their fixes caused; a second reading of the changed tests and promises |
| [testing-since-0.3.md](testing-since-0.3.md) | each promise and what checks it; every run under faults since release 0.3, and every failure |
| [testing-one-rule.md](testing-one-rule.md) | senders that know which events are new, against the one rule for retries and release 0.3; a second reading of its tests |
| [memory-runs.md](memory-runs.md) | crowds, large queries and poisoned stores against the bounds on memory |
| [lab-runs.md](lab-runs.md) | the checker's runs after those fixes, and why some failed |
| [new-user.md](new-user.md), [manual.md](manual.md) | what following the manual found that no test had; what the manual keeps, and what it leaves to the journal |
| [contradictions.md](contradictions.md) | where the documents disagreed, and which sentence won |
| [leads.md](leads.md) | what was seen or suspected, and has no test yet |
| [testing-priorities.md](testing-priorities.md) | an independent test of priorities, admission, the window's cuts, prefiltered patterns and searches for traces, and a second reading of their changed tests |
| [testing-query-paths.md](testing-query-paths.md) | an independent test of standing results, lists, subtraction, timelines and homes, and a second reading of their changed tests |
| [testing-redesigns.md](testing-redesigns.md) | an independent test of joined stack traces, searches, alerts' edits and merged drafts, and a second reading of their changed tests |
| [testing-masking.md](testing-masking.md) | an independent test of masking, muting and Loki's answers from summaries |
| [testing-writes-and-loki.md](testing-writes-and-loki.md) | an independent test of purges, backups, upgrades and Loki's routes, and a second reading of changed tests |
| [testing-promises.md](testing-promises.md), [testing-alerts.md](testing-alerts.md), [testing-purges.md](testing-purges.md), [testing-queries.md](testing-queries.md), [testing-registrars.md](testing-registrars.md), [testing-sign-on.md](testing-sign-on.md), [testing-inputs.md](testing-inputs.md), [testing-loader.md](testing-loader.md), [testing-recovery.md](testing-recovery.md), [testing-search.md](testing-search.md), [testing-sql.md](testing-sql.md), [testing-upgrade.md](testing-upgrade.md), [testing-web.md](testing-web.md) | independent tests of release 0.2's changes: what was tried, and what broke |

## What is still weakest

[weakest.md](weakest.md) lists it, worst first.

The prototypes that the design was first measured on are in commit 8ffcbfd.
