# Testing since release 0.2

What was run against 040acfe7 and against its fixes, with every failure. Each bug has [its own file](bugs/README.md#since-040acfe7). The machine had 32 cores and a load of 20 to 220, so nothing here says anything of time limits.

## Independent testing of 040acfe7

| part | finds | what held |
|---|---|---|
| A record of clients under faults, mostly on a folder, with rules, syslog, gRPC, two tenants and the audit trail | TA1 to TA7 | 211 faults, 21,000 acknowledged requests and 1,321 full counts. The one violation was PG1 |
| The newest changes to queries, and the clients that read | TB1 to TB4 | About 70,000 answers through 36 faults, seven tails, 764 nested relations and 1,745 searches of Jaeger's |
| TLS, keys, restarts, upgrades, and backups on a failing disk | TC1 to TC8 | 144 disk faults, 200 backups, 96 restores and 24 rolling restarts |

Each lasted 30 to 35 minutes, where an hour was meant.

## Independent testing of the fixes

Each lasted 25 to 35 minutes, mostly on b0345681. **Every find was caused by a fix,** but for TH3, which is a fix that another one undid.

| part | finds | what held |
|---|---|---|
| Rules, purges, backups and recovery, from stores of 040acfe7 | TD1 to TD3 | 11 random histories with 161 kills and 28 killed recoveries; 264 changes of rules; 20 overlapping purges |
| Alerts, sign-on and the trail, through rolling upgrades | TE1 to TE5 | 383 alerts through 30 replacements of nodes; 1,443 audit events through nine restarts |
| Searches, inputs and the follower, beside 040acfe7 | TF1 to TF4 | 1,388 searches and 1,236 statements differed only as meant; 216,500 lines in a mixed cluster; 130 histories of the follower |
| Late retries and folder stores, on the last build | TH1 to TH4 | 1,200 histories of retries gave the same rows and replies with and without expiry of ids; 1,800 concurrent ones with 17 kills and a recovery; 58 faults in a mixed cluster and on a folder |

Five of those lie in what the last release had stored or reads: TD1, TD2, TE4, TF4 and TH1. The tests of those migrations had one example each. TD2's now asserts the invariant, over all orders of the retentions.

The web UI's fixes, the object stores' errors, and the fix for stalled senders of syslog have had no independent test.

## A judged record under faults

One run, of seed 9101 on b0345681: 23.4 million acknowledged records and 61 faults. No record was lost or doubled beyond what G1 and G3 allow. No even seed was run.

| violations | verdict |
|---|---|
| 164 of J136 and J151 | TG1 and TG2, both caused by fixes |
| 14 of R5, K48, K141, V119 and V67 | TG3, which 040acfe7 has too |
| 2 of D12 and D13 | KN77: retries after both copies of their ids were lost are counted as rejected, as K37 and K43 allow. Replayed, 040acfe7 and the fixes reject the same 78 and 42, and hold each record once |
| 5 of J130 | The judge does not know `StratumRuleFailed` for `saved/alerts`, raised when a node could not list the rules for 26 s. An equally strict one allows it only after a node has lacked the bucket for 20 s, and demands its end |

The judge crashed on `@jaeger@warnings`, the new mark of a stale trace in Jaeger's version 3, so a copy that skips that key was used. That is weaker than the original, and was made up for by hand: all 16 stale traces carry it once, and none of the 88 fresh ones.

## The outside scripts

On the merged code, all 41 scripts of the worst bugs hold. Of the 194 of every area but crashes and memory, 183 hold:

| the others | why |
|---|---|
| KN41, KN44 and MS1 are broken | The first two are partly fixed, and MS1 is open |
| AX9 and KN64 are broken | [One check is wrong, and the other needs a flag](changed-tests-since-0.2.md) |
| IN2 shows nothing | Its set-up expects Loki's former status. A copy that expects 204 holds |
| OP7, OP10, OP15, KN22 and LG1 show nothing | They need the program of release 0.1, which this run was not given |

Of the scripts of crashes and memory only SX1, SX3 and SX4 were run on the merged code, and of the earlier lists about 65 were run beside fixes. The scripts of TA to TF were not all run again after the merge, which is how TH3 went unseen.

The loader's sweep lost nothing in 120 histories, and doubled lines in the same 44 as 040acfe7. The follower's lost lines in 1 of 104 and doubled in 12, against 3 and 22.
That loss is unexplained. In 456 more histories four lacked lines, and in each the follower had died of a SIGKILL that the sweep had not sent. That sweep was not kept. `cli::follow::sweep` has since run 200 histories, at a load of about 70, and lost no line.

## CI

- The first run on the merge did not compile: a mend had been landed without a build.
- The second passed all of Rust's tests but `evidence::a_storm_of_equal_lines_in_one_second_is_not_left_to_chance`, whose query was starved to a 504 at a load of 215. That is KN60, which is open.
- The third, with the fixes of late retries, passed in 38 minutes. Only the journal, the list of known issues and one sentence of the changelog changed after it.

## From e4404e80 on

Independent testing of e4404e80 found TI1 to TI5, TJ1 to TJ6 and TK1 to TK9. That of the next fixes found TL1 to TL8, TM1 to TM6, TN1 to TN6 and TO1 to TO4. Sixteen of those 24 were caused by the fixes, and those of TF1 and TI1 were partly undone. The mends have had no independent test. The load reached 160.

| run | result |
|---|---|
| A judged record, seed 7346, on e4404e80 | It showed TG1, TG2 and TI4 |
| Seed 9203, before the mends of TM, TN and TO | Five retries were counted as rejected after both copies of the ids were lost. **Five backups named 238 to 559 more records than the judge found.** Those may be the audit events that keys now cause, but that was not confirmed |
| The 204 outside scripts, on that build | 194 hold. KN41, KN44, AX9 and KN64 are broken as above. Five need release 0.1. SX10 found the machine too slow, and held on the last build |
| All tests, on the merge | One failed: it expected a refusal that the fix of KN38 answers rightly. It now expects that answer, and the refusal for a map |
| CI, on the last code | It passed |

Both records ran at 10,000 records a second, with the judge that skips `@jaeger@warnings`.

New leads:

- Purges by `/.{2,}/` or `user.id:/^\d*$/` [matched everything](bugs/fixed/N-a-vague-pattern-purges-everything.md). A revision that was emptied during a folder's listing [passed for deleted](bugs/fixed/N-an-emptied-revision-passes-for-a-deletion.md). Both are fixed.
- The audit writer retries a refused batch for ever. `fields attributes | sort attributes` ignores the shown map.

## From 46e06746 on

Independent testing of 46e06746 found TP1 to TP8, TQ2 to TQ8 and TR1 to TR13. That of the next fixes found TS1 to TS6, TT1 to TT10 and TU1 to TU9. Thirteen of those 25 were caused by the fixes under test. One fix was undone: [that for a foreign record](bugs/fixed/N-a-foreign-document-costs-its-batch.md).
A short test of the mends, on 0bfc936c, found TV1 to TV5. Three of those were caused by fixes. The mends' tests have had no second reader, and the later fixes of alerts no independent test. The load was mostly between 50 and 100, and passed 200.

| run | build | result |
|---|---|---|
| The 256 older outside scripts | 46e06746 | 241 hold, as on 040acfe7. The other 15 are those that did not hold there |
| The 204 newer ones | Before the mends, lightly optimised | 197 hold. KN41, KN44, AX9 and KN64 are broken as above. OP15 is broken with 0.1 as the earlier release, as [its file](bugs/fixed/OP15-upgrade-overlooks-nodes-without-a-leader.md) expects. ID11's control [passed its memory](bugs/fixed/N-larger-receipts-pass-a-small-nodes-memory.md). FW7 broke, as below |
| A judged record, seed 9306, at 8,000 records a second | 9eff9212 | 17.8 million records and 60 faults. Two retries were counted as rejected after both copies of the ids were lost (D12, D13), and documents known only by their `_id` were then doubled (G2). `stratum recover` ended with 3 for an unconfirmed upload, where the judge demands 0 (A7). G1 and G3 broke as always. V82 held, with [the mended judge](bugs/fixed/TQ1-the-judge-leaves-out-the-trail.md) |
| The same, seed 9307 | 0bfc936c | 21.5 million records and 60 faults. A7 broke in the same way, and so did G1 to G3 |
| The sweep of SQL's forms | 46e06746 | Two of 231,562 compared statements differed. A node had parsed a JSON body without a severity, so one log had an attribute that the reference lacked. With `Stratum-Parse: off` that part holds |
| The sweep of random statements, seed 31907 | 46e06746 | It ended twice with a segmentation fault of the script's process, and showed nothing |
| The same, seed 31911 | 9eff9212 | 4,990 agree with DuckDB, and one does not (`nested:31911003367`). It keeps the unmatched rows of a `RIGHT JOIN … AND t1.name IS NULL`. The node gave one group and DuckDB none. By reading, the node is right; DuckDB agrees with it on a small table, and no third database was asked |
| The sweeps of restores and of faults, seeds 31908 and 31909 | 46e06746 | Both hold |
| CI | 9eff9212 | One test failed, the fault checker on seed 8. The fix that it faulted was undone |

Not run: 1,000 faults, and 100,000 seeds of the catalog's simulation.

New leads:

- FW7's script stored a log twice in 2 of 19 runs, and in none of 18 with 46e06746. [Its harness had killed the wrong process](bugs/fixed/FW7-a-power-cut-stores-a-log-again.md#the-scripts-rare-failure).
- On `dense`, the largest node [takes 17% more memory](cost-of-fixes.md) than with 46e06746. That is 1.1 GB of its 8 GiB.
- Large scans now outrank merges, so quiet services might be refused. That has since been tried, and none was.
- A purge that is sent to a query node on a backup gets a 503, yet writes tombstones and audit objects there. That is [fixed](bugs/fixed/N-a-purge-writes-into-a-backup.md).
- A row with both a flat and a nested `u.plan` is found by either value, and counted under one. That is [fixed](bugs/fixed/N-a-key-and-a-path-of-one-name.md).
- `a_share_of` limits trace ids in no order, so a full sample of "Find the cause" may differ between requests. That is [fixed](bugs/fixed/N-a-full-list-of-traces-differs.md).
- [Four rules failed with purges during takeovers](bugs/fixed/N-a-kill-after-a-purge-fails-rules.md). `recover --keep-all` may keep a dropped DEBUG copy in place of its INFO resend.
- A purge of `user:alice` also empties revisions that quote `alice@example.com`. A follower whose key is replaced, and whose patterns then change, [left its set-aside lines unsent](bugs/fixed/N-set-aside-lines-after-two-changes.md).
- Syslog [joined a message that ends in a NUL with a counted one after it](bugs/N-a-nul-before-a-counted-message.md). ID tokens with two audiences were refused, which is [fixed](bugs/fixed/N-an-id-token-with-several-audiences.md).

## From 9b607ce3 on

Independent testing of 9b607ce3, for about 50 minutes in each part, found 28 bugs.

| part | finds | what held |
|---|---|---|
| The fixes of alerts that had had no such test | TW1 to TW15, most of them in the backlogs that wait in the bucket | 120,000 alerts through three runs with faults; 380 firings of shared searches; an upgrade with 32,000 alerts waiting |
| A record of clients under faults, with upgrades from 0.2, purges and backups | TX1 to TX3 | 485 faults, 42,000 acknowledged requests, 161,000 answers, 577 purges and 69 restores. Endless scans beside a backlog refused no small write |
| The manual, the clients and the page | TY1 to TY10 | 377,684 records by five routes through 43 faults; 3,000 fuzzed lines; 122 variants of files |

The fixes that followed were then tested for 15 to 30 minutes in each part, which found 31 more. **Most of those were caused by the fixes under test.**

| part | finds | what held |
|---|---|---|
| Inputs | TZ1 to TZ10 | 32 reloads and retries across an upgrade; 12 rounds of stops under faults; 180 histories of the follower |
| Alerts | UA1 to UA6 | 1,723 alerts through edits, late rows and faults, in six runs |
| Purges, searches, the trail at a stop, and writes after a pause | UB1 to UB11 | Ten stops of a node with a trail; 238 statements on each of three stores of 0.2 |
| Resends under a rule | UC1 to UC4 | No new loss in about 13,000 enumerated histories. The new server mostly failed less often, but hundreds of those histories still double or bring back a log on both |

Six parts of fixes were undone: learning a file's order of dates (TZ4, TZ8), a NUL's framing (TZ9), marks that follow a value through edits (UB5), wider patterns in purges (UB6), and two shortcuts in alerts (UA5, UA6).
**The undoings and the other mends of those 31 have had no independent test,** nor have the fixes 7e83e462 and 95482db0, or that of ID tokens. The load was mostly between 40 and 100.

What went wrong is the same as in the three rounds of testing before it: a fix that guesses, from the shape of a value or from one line of a file, is beaten within minutes by an input that its author had not thought of.
Those that only waited for a fact, or left something where an existing reader finds it, drew no finds: [TX3](bugs/fixed/TX3-a-paused-ingester-misses-a-drop.md), [AX5](bugs/fixed/AX5-a-clean-stop-loses-audit-events.md) and [TT7](bugs/fixed/TT7-a-killed-node-leaves-a-paused-worker.md). They were also the smallest.

| run | build | result |
|---|---|---|
| The fault checker, `--faults 90 --removals --alerts --shippers --backups --seed 20101` | 9b607ce3 | Passed, with 12.7 million records |
| The same with `--id-shards 3 --shippers --seed 20103` | 9b607ce3 | **Broke `ExactTail`.** That is [fixed](bugs/fixed/N-a-tail-repeats-an-adopted-retry.md) |
| CI | acf0b757 | Two tests of syslog **failed**, by [a race](bugs/fixed/N-a-node-is-ready-before-its-syslog-port.md) that is fixed. It was stopped among the unit tests |
| The fault checker, `--runs 4 --faults 90 --seed 20201` | The server of d2eca9cd, as are all below | All four passed: 360 faults, 51.2 million records and 41,843 checked answers. The cores were not idle |
| Judged records, seeds 9411 and 9412, at 8,000 records a second | | 11.8 and 15.1 million records, and 60 faults each. **Both broke D12 and D13,** 6 and 14 times: the replies to cut retries counted records as left out. Those that were read came after both copies of the ids had been lost. Seed 9412 **broke A7,** since `stratum recover` ended with 3. G1 to G3 broke as always. The judge was the mended copy |
| The newer outside scripts | | Of the first 190 of 204, all hold but KN44, KN64 and AX9 |
| The sweeps of random statements, restores and faults, seeds 41901 to 41903 | | All hold. 4,994 statements agree with DuckDB, with `Stratum-Parse: off` |
| The sweep of the loader, seed 41904 | | No line was lost. **35 of 120 histories doubled some,** and as many do on 9b607ce3. About 36 are expected of [KN23](bugs/FI3-a-mirrored-or-copied-file-is-stored-again.md), but these were not read one by one |

Not run: 1,000 faults on idle cores, the 256 older outside scripts, the sweep of SQL's forms, the scenarios `overload`, `failover` and `sickness`, 100,000 seeds of the catalog's simulation, and `make demo` from a fresh clone.

New leads:

- Beside eight large scans, another person's search of 3 ms waited up to 2.8 s, against 1.5 s on 0.2. The machine was busy.
- A registrar that wakes from a pause of 35 s logs that stored ids are lost, apparently falsely.
- With the resends' last fix, two lines whose level had changed were lost after 0.2 had led, in one run that was not reduced. It may be TI1.
- A keyed request that 0.2 stored, with one uid in two blocks, gains a copy on a retry.
- With `--audit`, a node on a backup stores the events of its queries nowhere, and takes 23 s to stop. A write without a leader can get its 503 after 6 s, where the manual says 8.
- A damaged backlog of alerts is deleted with only a line in the log. Alertmanager holds a finished alert for a minute, which is less than its default `group_interval`.
- An RFC 5424 program or host named `info` overrides the priority. An empty `[]` ends the reading of JSON arrays. A running follower ignores a new `stratum login`.
- With a state directory of 0.2, the follower missed files that had been moved out of its patterns.

## Leads

These date from before e4404e80. Most now have a file among [the bugs](bugs/README.md).

Each was seen once, or only read.

- `has_dropped_rows` still ignores retention rules. `recover --keep-all` may take in leftover rows that match a purge made after a restore. By reading, that is only until the purge is erased, which deletes the tenant's leftovers, and only rows that the store never had: tombstones are applied to the rest.
- A successful look at usage shows a service's patterns, and leaves no audit event. A hanging mount of the file of keys may stop revocations in silence. `key new --expires 6m` means minutes.
- `*:>2999` took four times as long as on 040acfe7, and the Collector's masking about 2.5 times the CPU.
- Purged records return from very small pieces of a retry, on 040acfe7 too. A damaged file of another service may block a follower. The replacement of a slow registrar has had no independent test.
- After an interrupted restore, `verify` said "no catalog" until a node had started. That is [fixed](bugs/fixed/N-verify-refuses-a-half-restored-backup.md).
