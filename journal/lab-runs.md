# The checker's runs after the fixes

Every run of `stratum-lab check` since the fixes in [bugs/](bugs/README.md) began, but for [overload](overload.md). Earlier ones are in [checker.md](checker.md).

## On 380c65e
`mixed` passed with seed 74130, 60 faults and 8.4M records. So did `accidents`, with seed 74120, 50 faults and 5.8M records, and `sickness`, with seed 74050.

## On 6fbf685
The machine's load average was 80 to 150. No record was lost or doubled, and no answer was wrong. On 08b98cd an hour's `soak` passed, with seed 74001 and 41.4M records.

| scenario | seeds | faults | records | outcome |
|---|---|--:|--:|---|
| `mixed` | 74010, 74011 | 140 | 17.3M | passed |
| `accidents` | 74020 | 50 | 7.3M | **failed** `QueryStatus`, by the judge's mistake |
| `oddities` | 74030 | 100 | 1.1M | passed |
| `failover` | 74040 | 15 | 3.6M | passed |
| `sickness` | 74050 | 8 | 2.5M | **failed** `LeadMoves` and `StepsAside` |
| `shuffles` | 74060 | 30 | 2.3M | passed |
| `outage` | 74070 | 1 | 0.3M | passed |

- **74020:** while the bucket's clock was wrong, two Flight queries ended with the error that [the guarantees](../docs/guarantees.md) name for a disputed expiry. The judge did not know it. It now accepts that one error, over Flight and during that fault, and passes the same history. A second engineer found it as strict as the history's facts allow.
- **74050** found [a slow leader that did not hand over](bugs/fixed/N-a-lost-bucket-uses-up-a-resignation.md). In the same run a leader that had lost its peers was seen to be ready for 5.45 s, where 5 are promised. The cause of that is not known.

## On ed3cd31
The machine was busy with other work. `overload` and `soak` were not run.

| scenario | seeds | faults | records | outcome |
|---|---|--:|--:|---|
| `mixed` | 73010, 73011 | 56 | 6.6M | passed |
| `accidents` | 73020 | 20 | 2.5M | passed |
| `shuffles` | 73030 | 10 | 1.0M | passed |
| `oddities` | 73040 | 40 | 3.3M | passed |
| `failover` | 73110 | 3 | 0.8M | passed |
| `sickness` | 73120 | 8 | 2.5M | passed |
| `outage` | 73140 | 1 | 0.3M | passed |
| `retries` | 73130 | 4 | 25.3M | **failed** as vacuous. It ran with the default `--duration` of 60 s, so no repeat came after five minutes |
| `retries --duration 6m --rate 1000 --memory 2GiB` | 73130 | 4 | 24.6M | passed |

## The scenario `oddities`
| build | seeds | faults | outcome |
|---|---|--:|---|
| 831e09a, with `--kinds gateway-pages` | 70002 | 4 | **failed**: [files were lost](bugs/fixed/N-a-gateways-page-acknowledges-a-put.md) |
| with that fix | 70001 | 24 | passed |
| the same | 70010 | 120 | **failed** `FilesOutliveReaders`: a 503 quoted a gateway's "404 page not found", which reads as a lost file. None was lost, and the server no longer quotes it |
| dd03403, at 1,500 records a second | 70010 to 70013 | 504 | passed, with 5.9M records and 68,157 answers |

The simulation has these faults in `odd_buckets::story`. It sees only ids, so respelled retries are left to the checker and to tests of `dedup` and `api`.
Its first form failed seed 737 of 1,200: it gave the cluster 25 s to serve while a request of the ledger's opening was still held for 30 s. The real client sends such a request again after 0.75 s.
The story now runs twice: without dead connections and with the same limit, and with them, where the 25 s begin once their requests have ended. Both passed seeds 0 to 999.
A second engineer agrees that the first form was wrong, since it held a request that the client would have sent again. How soon dead connections are overcome is now left to the checker and to tests of `store`.

## The test suite on a3c4220
It ran at a load average of 100 to 145. Three of the `faults::` tests failed `QueryStatus` and `Recovers` before any fault was dealt: opening the catalog took 10 s.
The same binary passed them when it was given priority over the machine's other work. `real_faults` failed too, for [a fix that was then replaced](bugs/README.md) (SE6).

## The last fixes

**Every scenario was run on eb3ed82: 22 runs with 1,018 faults, of which five failed.** No record was lost or doubled, no answer was wrong, and no node passed `--memory`.
The soak and the retries shared their cores with other work at times. The rest had cores of their own, on a machine whose other cores were busy.

| seed | flags | faults | acked records | answers | result |
|---|---|--:|--:|--:|---|
| 64000 | `--scenario retries --duration 1h --rate 1000 --memory 2GiB` | 4 | 33.3M | 41,992 | passed |
| 64001 | `--scenario soak --duration 1h` | 0 | 41.9M | 41,024 | passed |
| 64002 | `--faults 90` | 90 | 11.9M | 8,741 | **failed** `HonestCause` |
| 64003 | `--faults 90` | 90 | 12.4M | 8,824 | passed |
| 64004 | `--faults 90` | 90 | 13.4M | 10,947 | passed |
| 64005 | `--faults 90 --fan-out-above 16MiB` | 90 | 13.3M | 7,961 | passed |
| 64006 | `--faults 90` | 90 | 13.2M | 8,447 | passed |
| 64007 | `--faults 90` | 90 | 13.3M | 8,597 | passed |
| 64008 | `--faults 90` | 90 | 10.7M | 7,121 | passed |
| 64009 | `--faults 90 --fan-out-above 16MiB` | 90 | 12.8M | 7,968 | passed |
| 64010 | `--scenario accidents --faults 60` | 60 | 7.3M | 9,602 | passed |
| 64011 | `--scenario accidents --faults 60` | 60 | 7.2M | 9,699 | passed |
| 64012 | `--scenario outage --duration 10m` | 1 | 0.2M | 143 | passed |
| 64013 | `--scenario shuffles --faults 60` | 60 | 4.8M | 8,466 | **failed** `HonestCause` |
| 64014 | `--scenario shuffles --faults 60` | 60 | 5.3M | 9,007 | **failed** `HonestCause` |
| 64015 | `--scenario sickness` | 8 | 2.6M | 2,385 | passed |
| 64016 | `--scenario accidents --kinds lost-catalog,… --faults 12` | 12 | 1.4M | 1,619 | passed |
| 64017 | `--scenario accidents --kinds lost-derived,… --faults 15` | 15 | 2.1M | 2,425 | passed |
| 64018 | `--scenario failover --faults 15` | 15 | 1.3M | 926 | passed |
| 64019 | `--scenario overload --duration 60s` | 1 | 15.2M | 395 | **failed** `OverloadRate` |
| 64020 | `--scenario overload --duration 60s` | 1 | 14.3M | 347 | passed |
| 64021 | `--scenario overload --duration 60s` | 1 | 13.8M | 390 | **failed** `OverloadRate` |

- **64002 and 64014** found [a tail that got a 503 without waiting for a leader](bugs/fixed/N-a-restore-reuses-snapshot-numbers.md#review). On f26ac6a, which has the fix and is the last change to the server, both seeds passed. The other runs were not repeated there.
- **64013 is the judge's mistake.** A node that had been cut off from the leader for 16 s refused a Flight query, as [it should](../docs/guarantees.md). The judge took the fresh answers that a peer had given for it as a sign that it had had a leader.
  A second engineer confirmed that from the history, but found the replacement less strict, since it did not check which node was cut off. So the judge is unchanged, and can fail so again. A fault's record would have to name its nodes.
- **64019 and 64021** acked [72% and 79% of their peak](bugs/N-acks-fall-under-overload.md#still-open), and 64020 89%. A build shared the cores of 64021 for under a minute, but 64019's overload had ended by then.
  To see whether [the allocator's new settings](bugs/N-the-leader-grows-in-a-soak.md) were the cause, four seeds were run on both builds, four runs at a time. All eight passed and no difference showed, which does not undo the failures:

  | thousands acked a second, and the peak | 64019 | 64021 | 64022 | 64023 |
  |---|--:|--:|--:|--:|
  | 3207f60 | 181, 143 | 144, 139 | 153, 134 | 143, 173 |
  | eb3ed82 | 151, 161 | 156, 159 | 184, 141 | 139, 150 |

Before those, 9a1ad53 passed two mixed runs of 90 faults (64100 and 64101), and the soak of seed 63001, which 08b5599 had failed.

The test suite was also run once on 29e5fc8 beside six builds, at a load average of over 100. Its three runs of the checker **failed** `QueryStatus` and `Recovers`. In the two whose logs were read, the stand-in for the bucket was leaving requests unanswered for 6 to 9 s, and seed 1 had dealt no fault yet.
That is how [starved runs](#a-false-start) failed before. They passed on eb3ed82, unchanged, once the builds had ended.

On 965c4d0, `cli::a_slow_query_shows_how_far_it_has_got_on_a_terminal_alone` **failed** once. Its piped query had the right count and no progress, but was marked stale. The test makes every read take 1.5 s, the lease's too,
and a confirmation is given up after 3 s, so that is probably why. The test now allows that one notice, and still demands the exact count.

## Commit 646a48f, and two builds after it

**Of 32 runs with 1,310 faults, one failed: it found [a 400 that should have been a 429](bugs/fixed/N-no-room-to-spill-is-final.md), which is fixed.** No record was lost or doubled, no answer was wrong, and no node passed `--memory`.
Each run was made once, and none was stopped. They had ten cores to themselves, while builds kept the machine's other 22 busy. No soak was among them.
One was run afterwards on 08b5599, with seed 63001, and **failed** [`LevelMemory`](bugs/N-the-leader-grows-in-a-soak.md).

| seed | flags | faults | acked records | answers | result |
|---|---|--:|--:|--:|---|
| 61001 | `--faults 90` | 90 | 15.5M | 12,115 | **failed** `QueryStatus` |
| 61003 | `--faults 90 --fan-out-above 16MiB` | 90 | 13.2M | 12,013 | passed |
| 61004 | `--faults 90` | 90 | 14.9M | 12,123 | passed |
| 61005 | `--faults 90` | 90 | 13.4M | 8,562 | passed |
| 61007 | `--faults 90 --fan-out-above 16MiB` | 90 | 12.1M | 11,145 | passed |
| 62000 | `--faults 90` | 90 | 11.5M | 10,452 | passed |
| 62001 | `--faults 90` | 90 | 12.8M | 9,468 | passed |
| 62002 | `--faults 90 --fan-out-above 16MiB` | 90 | 13.7M | 8,681 | passed |
| 62010 | `--scenario accidents --faults 60` | 60 | 6.8M | 10,265 | passed |
| 62012 | `--scenario accidents --kinds lost-catalog,… --faults 12` | 12 | 1.3M | 1,609 | passed |
| 62013 | `--scenario accidents --kinds lost-derived,… --faults 15` | 15 | 2.2M | 2,831 | passed |
| 62020 | `--scenario shuffles --faults 60` | 60 | 4.7M | 8,576 | passed |
| 62021 | `--scenario shuffles --faults 60` | 60 | 5.3M | 8,786 | passed |
| 62030 | `--scenario failover --faults 15` | 15 | 1.4M | 1,011 | passed |
| 62040 | `--scenario sickness` | 8 | 2.5M | 2,447 | passed |
| 62050 | `--scenario retries --duration 1h --rate 1000 --memory 2GiB` | 4 | 32.2M | 42,229 | passed |
| 62060 | `--scenario outage --duration 10m` | 1 | 0.2M | 141 | passed |
| 11040 | `--scenario overload --duration 60s` | 1 | 16.8M | 410 | passed: 168,000 a second, 96% of the peak |
| 11041 | `--scenario overload --duration 60s` | 1 | 17.3M | 491 | passed: 175,000 a second, 101% of the peak |
| 12040 | `--scenario overload --duration 60s` | 1 | 16.6M | 492 | passed: 161,000 a second, 105% of the peak |
| 12070 | `--scenario overload --duration 60s` | 1 | 17.8M | 536 | passed: 175,000 a second, 91% of the peak |
| 13004 | `--scenario overload --duration 60s` | 1 | 16.3M | 447 | passed: 152,000 a second, 82% of the peak |
| 62070 | `--scenario overload --duration 60s` | 1 | 17.5M | 478 | passed: 173,000 a second, 91% of the peak |
| 62071 | `--scenario overload --duration 60s` | 1 | 17.7M | 513 | passed: 170,000 a second, 83% of the peak |

The first five are the seeds that failed `DamageNamed` on 62a37f9, below. Here none did, with the same check. They ran side by side and filled the ten cores, so that some counts still ran out of time, but never eight in a row.
Later at most three mixed runs shared the cores. Each overload had four cores alone, of which the servers shared one. Two of the seven passed by under four points, so [that margin](bugs/N-acks-fall-under-overload.md#still-open) is still small.

On 98271ac with the fix:

| seed | flags | faults | acked records | answers | result |
|---|---|--:|--:|--:|---|
| 61001 | `--faults 90` | 90 | 12.9M | 9,673 | passed |
| 62003 | `--faults 56` | 56 | 6.5M | 4,841 | passed |
| 62011 | `--scenario accidents --faults 60` | 60 | 7.6M | 10,641 | passed |
| 62115 | `--scenario sickness` | 8 | 2.5M | 2,434 | passed |
| 62118 | `--scenario failover --faults 15` | 15 | 1.4M | 960 | passed |

No query of seed 61001 met the limit on spills this time, so that run shows only that nothing else broke. The bug's file has a case that meets it every time.

On 928a3d3:

| seed | flags | faults | acked records | answers | result |
|---|---|--:|--:|--:|---|
| 62004 | `--faults 90` | 90 | 11.4M | 8,486 | passed |
| 62014 | `--scenario accidents --faults 40` | 40 | 4.4M | 6,120 | passed |
| 62015 | `--scenario accidents --kinds lost-catalog,… --faults 12` | 12 | 1.4M | 1,479 | passed |

### What a run needs

| run | minutes | cores, on average |
|---|--:|--:|
| mixed, 90 faults | 10 to 15 | 2 |
| accidents, 60 faults | 11 to 14 | 2.2 |
| shuffles, 60 faults | 8 to 9 | 3 |
| overload | 3 | 2 |
| failover, sickness, outage | 3, 5, 11 | under 1 |

Bursts take more, so give each run a core beyond that.

## Commit 62a37f9

**No record was lost or doubled, no answer was wrong, and no node passed `--memory`. But five of nine long mixed runs failed `DamageNamed`,** for queries that ran out of time.
The machine's 32 cores were shared with builds, at a load average of 200 to 500. Linux divided them by session, and a run got about 1.5 cores for its five nodes, its bucket and its clients.

| seed | flags | faults | acked records | answers | result |
|---|---|--:|--:|--:|---|
| 61000 | `--scenario soak --duration 1h` | 0 | 41.4M | 34,716 | passed |
| 61001 | `--faults 90` | 90 | 16.5M | 15,022 | **failed** `DamageNamed` |
| 61002 | the same | 90 | 11.6M | 8,592 | passed |
| 61003 | the same, `--fan-out-above 16MiB` | 90 | 13.2M | 11,613 | **failed** `DamageNamed` |
| 61004 | `--faults 90` | 90 | 14.4M | 10,808 | **failed** `DamageNamed` |
| 61005 | the same | 90 | 12.8M | 8,274 | **failed** `DamageNamed` |
| 61006 | the same | 90 | 11.2M | 7,830 | passed |
| 61007 | the same, `--fan-out-above 16MiB` | 90 | 14.3M | 12,022 | **failed** `DamageNamed` |
| 61008 | `--faults 90` | 90 | 10.8M | 10,918 | passed |
| 61009 | `--faults 56` | 56 | 6.7M | 5,920 | passed |
| 61011 | `--scenario accidents --faults 60` | 60 | 8.0M | 8,466 | passed |
| 61012 | accidents, with `lost-catalog` as in [the guide](../docs/checker.md) | 12 | 1.2M | 1,248 | passed |
| 61013 | accidents, with `lost-derived` as there | 15 | 2.1M | 2,013 | passed |
| 61014 | `--scenario accidents --faults 60` | 60 | 7.9M | 7,590 | passed |
| 61015 | `--scenario accidents --faults 40` | 40 | 5.2M | 5,968 | passed |
| 61021 | `--scenario shuffles --faults 60` | 60 | 5.9M | 7,935 | passed |
| 61022 | the same | 60 | 5.3M | 6,879 | passed |
| 61031 | `--scenario failover --faults 15` | 15 | 1.4M | 1,003 | passed |
| 61041 | `--scenario sickness` | 8 | 2.6M | 2,458 | passed |
| 61042 | the same, `--kinds silent-bucket --faults 12` | 12 | 2.3M | 1,035 | passed: no write waited over 3.2 s |
| 61051 | `--scenario outage --duration 10m` | 1 | 0.3M | 166 | passed |
| 61061 | `--kinds lost-file,flipped-bytes --alone --faults 16` | 16 | 0.7M | 1,244 | **vacuous**: too short to fill a cache. It broke nothing, nor did e3ae1b8 beside it |

That is 1,135 faults, of which 669 were in runs that passed.

### Why `DamageNamed` failed

While a file is damaged, the checker counts all records, 300,000 at a time. A count that fails eight times must have named the file. In each violation its last try was a 504, at the deadline of 5 s.

- Such a count takes 0.17 s of CPU, and took 0.16 on e3ae1b8. So the fixes did not make it dearer.
- The nodes' logs of four runs have 3,000 counts that ran out of time. On average each had 45 to 70 ms of CPU, and waited 2.5 s for a core and 1.2 s for the bucket.
- Beside writes, queries run at niceness 10, and large SQL at 19 ([query-priority.md](query-priority.md)), so they get what the rest of the run leaves.
- In eight of the nine failures, the tenant whose files were sound had timeouts too. In the ninth, its own counts took 2.3 to 3.5 s.
- Over 250 queries that did reach a damaged file named it, in a median of 0.3 to 0.6 s.

So the node was [late](starved.md), and the check cannot tell that from an error that names no file. Neither the check nor the server was changed, and the five seeds were not run again on this commit.

### A false start

At first the soak and seven other runs were started in one session, and so had under three cores between them. The soak went on, and the others were begun again with the same seeds, as above.

| seeds | faults | result |
|---|--:|---|
| 61002, 61012, 61013, 61021 | 4 | **failed** `Recovers`, and 61002 `DamageNamed` too. 78 to 97% of their queries failed, and the node without a cache answered none for 90 s |
| 61031, 61041 | 4 | stopped, having **failed** `Handover` (4.3 s) and `LeadMoves` (7.3 s) |
| 61001, 61003, 61004, 61011 | 37 | stopped, with nothing broken |
| 61051 | 0 | stopped during its outage. A fault is recorded when it ends, so its 503s seem to break `QueryStatus` and `HonestCause` |

### Memory

The soak's median MiB in each tenth of the hour, with SQL workers, of 1,024:

| node | |
|---|---|
| the leader | 481 582 636 694 687 684 671 686 712 698 |
| the other with a cache | 410 521 545 566 572 560 557 562 582 561 |
| the one without | 319 443 463 524 523 518 507 503 519 520 |

The highest peak of any run was 994 MiB, in an overload of seed 61004.

### The test suite

All of its Rust tests ran once, eight at a time on about two cores. Of 1,001, only `faults::every_promise_holds_under_the_faults_of_seed_2` failed, for `DamageNamed` as above:
58% of its queries were timing out before the damage.
