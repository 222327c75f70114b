# An independent test of priorities, the window's cuts and searches for traces

The changes to queries and to overload since b11a52be were tested from outside, by someone who did not write them. Of about 44,000 answers that were compared, none was wrong. Nothing hung, and no acknowledged record was lost or doubled. One promise about throttled buckets was broken, and is fixed.

All figures are measured, on three to six local processes and a stand-in for S3. The machine was crowded, so no time limit was judged. The first runs used a build of 4970bb60 or thereabouts, and the last five used 42aebbf0. Both had debug assertions.

## What is promised, and what was seen

| promise | seen |
|---|---|
| A query sees all that was acknowledged, or says that it is stale | Held. Each answer was that of a prefix of its tenant's requests, and so were 1,530 stale ones |
| Counts are exact from every source: through merges, late rows, rules, purges, limited keys, lost nodes and a store of release 0.3 | Held |
| An answer is never silently incomplete | Held. None was partial |
| People go before panels, and background queries are the first to be refused | Held. Beside 300 and 400 clients that refreshed panels without a pause, 612 panels got a 429, and no person, SQL statement or Flight call did. The medians were 0.1 to 0.2 s for people and 1.2 to 2.3 s for panels |
| Scans and other tenants are not starved, and alert rules go on | Held. In those two runs every scan that reached a living node was answered. `StratumRuleFailed` was never raised |
| In a throttled bucket, people's queries go first and wait until their timeouts | **Broken:** see below |
| A node that gets a fraction of its cores steps aside | Seen once, beside a busy loop on its only core. It came back |
| Nodes of 0.3 can run beside these | Held, with keys and Flight SQL too |

## What was tried

| workload | faults | compared |
|---|---|--:|
| Eight runs in which two tenants write live, with late and future rows. People, panels, scans, SQL, Flight and a limited key ask about the last minutes, beside an alert rule. One run had a node of 0.3 | Kills, pauses, a catalog that is paused for up to 25 s, slowed nodes, cut links and throttling | 23,510 |
| Four runs of `history.py`, with 40% of the queries in the background. One had a node of 0.3, and one began on a store of 0.3 | Its kills, purges and rules, and also pauses, slowed nodes, throttling, and the bucket's errors and resets | 5,408 |
| Two runs of random regexes, `LIKE`, `ILIKE` and `OR`s of severities, as counts and pages over flushed, merged and late rows. The texts have letters with odd case folding, NULs, and lengths around 12 and 4,096 bytes | None | 12,864 |
| Four runs of Jaeger's searches against a list of spans. Three have tags in attributes, resources, events and fields. In one, 0.3 wrote the store and was a peer | Kills, pauses, cut links, throttling, late rows and a purge | 2,889 |

The oracle was DuckDB, or for traces a plain list. The slow-query log shows which paths were reached:

- **The window's cuts:** 420 at the horizon, 148 for unbuilt files and 13 for merges. The horizon took `--memory 160MiB` and 30 random words in each line. Runs with 256MiB never reached it.
- **Probes on peers** need a day whose index is cut twice, and no shrunk threshold gives one. It took 34 million ids and compactors with 128 MiB. No counter names them, so the evidence is that peers sent GETs while `--fan-out-above` was 1 TiB.

## Found

**A person who joined a scan's GET waited at the scan's place, and got its 503.** A joiner raised the whole of a panel's reads, and that was rightly not done for a scan. Whether somebody waits is now a fact of the one GET, for both.

Three people counted the rows of one file each, out of 400, on a node without a cache. The bucket allowed 25 GETs a second. Each row is two runs of 30 s, or one without the scan.

| | people's queries that failed | median of the others, s | slowest, s |
|---|--:|--:|--:|
| no scan | 0 of 90 | 0.0 | 0.1 |
| beside a scan, before | 6 of 35 | 3.0 and 3.4 | 12.4 |
| beside a scan, after | 0 of 74 | 0.2 and 0.2 | 13.3 |

The slowest did not improve. A guess is that the scan queues hundreds of GETs among people's before it has used enough CPU time to count as one.

**`people_pass_background_work_even_for_a_get_that_it_began` fails by chance:** in 12 of 2,000 runs before that fix, and 4 of 1,500 after it. The pauses of retries are random, which is the likely cause. It was left as it is.

## False alarms

- The first oracle did not know that `.` matches a line break in SQL, nor that `ILIKE` takes `İ` for `i`. Both are documented. That run was discarded.
- Four later differences were DuckDB's mistakes, as Python's `re` showed on sample lines. DuckDB misreads `(?:)` beside a literal or an anchor, and lets `[kK]` in an alternation match the Kelvin sign.
- In one run, nodes often called their link to the bucket slow, and three queries got a 503 for an unanswered GET. Those links went through one busy Python process. That is the likely cause, but it was not shown.

## A second reading of the changed tests

| test | change |
|---|---|
| `a_grant_is_void_once_its_registrar_or_leader_has_restarted` | Its first half now also accepts `Withdrawn` after the leader's restart, which is no commit either. The new second half has no rival and accepts nothing else. Together they are as strict |
| `a_query_that_waits_keeps_the_blocks_of_its_snapshot` | **Weaker, since the pins are deleted.** It held blocks for a waiting query for 90 s. Its successor has no query, and holds them for 9 s |
| `a_scan_goes_to_the_back_by_its_plan_however_little_it_has_used` | **Weaker.** It passes with an allowance of zero, where a node has 100 ms, so its name no longer describes a node. Nor does it check that a small scan stays in front |
| `only_large_queries_need_the_threads_in_the_back` | Its small scan has an allowance of a second. So nothing checks that one stays in front with a node's own |
| `only_what_nothing_leads_to_is_a_scan` | The three lanes became two, so the number of rows is no longer a case. It gained cases for gaps in the summaries |

## Not tried

- Shedding of writes, small requests' own batches, slow registrars and a lost zone. Writes were only checked to be stored once.
- Whether a cut happened within a stale snapshot. Both occurred in one run, but the log does not say that they met.
- The windows that an alert rule evaluated, one by one.
- Regexes in searches beyond a few fixed ones, and `\b`, `\w` and `\d` on letters beyond ASCII.
- Loki's routes, live tails and progressive answers under a flood, and more than two tenants.
