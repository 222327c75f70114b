# Stored rows answer old retries

The ids of logs without a uid have since [become lasting again](lasting-pairs.md).

## The problem

[Every record has an id](record-ids.md), kept twice and for as long as its row. On 9246220c that was 38 of the 83 bytes that a dense record took in the bucket, and of the 103 of a wide one: 207 TB of a month at the brief's size.
Nearly all retries come within minutes. But the promise is that one is known for as long as its rows are kept, and [shorter memories](retries.md) had doubled records.
Ids were also the only thing that knew a retry, so [losing both their copies](bugs/fixed/N-both-copies-of-ids-are-lost.md) doubled it though its rows were there.

**The floor** (computed). An id says nothing that its row does not, unless the row was stamped on arrival or written by a parser. What must stay is the id of each request, about 60 bytes in both copies, and the ids of a window.
Twelve hours, and on average two more until a generation ends, are 2% of a month: 0.75 bytes a record.

## The design

Ids that rows can stand in for are dropped after `--id-window`. Each answer about ids has a *horizon*: a version and a time, for what has expired and for what is lost. For records before that time, the ingester reads the files of their service
that have rows of that version or older. It reads the column of times, and whole rows only where a time is equal. [The manual](../docs/deduplication.md#late-retries) has the rule.

| question | chosen | the alternative, and why not |
|---|---|---|
| how the two families differ | only in how long an id is kept. A commit lists its few lasting ids, and without a list all last | new kinds of id. Look-ups, conflicts, batches and recoveries would each have to treat two kinds as one, and whichever forgot would double a record. Here, code that forgets only saves no bytes |
| which ids last | decided for each id | for each block: one refused log would keep a thousand ids. All ids of blocks: simpler, but about 5 bytes a record (computed) |
| how rows are compared | each is turned back into the record that was sent, and hashed by the code that makes ids | `Likeness::Retry`, a second definition of "equal" that [had differed from the first](bugs/fixed/N-a-rows-id-depends-on-nested-keys.md), and built a table for each parsed row. It is deleted |
| the reply for a match by rows | a plain 200 if the rows show the same block, or a stored block has no other row between them | always `partial_success`, the first plan. It is safe, but breaks the promise of a plain 200 for certain times, which the checker holds. Rows already had a hash of their block, so this costs no byte, and one more round of reads |
| | | a row's place in its block would make the rule nearly that of ids, for a byte or two a row (estimated): more than all the ids that are left |
| where the horizon lives | what *may* go is in the catalog's head, and so in each commit's copy. What *has* gone is in the list of segments | only in that list, which a recovery loses. It would then have to assume that every id is gone, as it still does if `commits/` is lost too |
| a row that is dated hours ahead | its id lasts | it waits in its generation. Under a short window, one wrong clock keeps thousands of those |
| ids that a recovery forgets | rows answer, as for expired ones | an id for every row, as before (`row_ids.rs`, deleted). It stored 36 bytes a row |

Only the chosen designs were built. The others were rejected by reasoning.

## What was wrong at first

The rule is tested against itself: a model store in which ids expire must leave out all that the same store with every id would, and nothing that is not stored. That, the simulation and an independent tester found these.

| found by | the fault | the fix |
|---|---|---|
| the model, after 118 cases | A run was known partly by lasting pairs and partly by rows. Its log without a time had no row, and was kept | A known pair vouches for it |
| the model | A line was meant twice. One copy was known by its row, and the other came earlier in the same batch, so it was stored three times | The batch's own rows count |
| the simulation, in 10 seeds of 1,000 | A rival's ids were committed, archived and lost between a flush's question and its commit | Such a commit is refused, and asks again |
| the simulation, in 1 of 1,000 | A log's neighbours passed the grace during the flush. Alone, it made no run | The request gets a 503 |
| an end-to-end test | I had narrowed the rule under a key to runs. A keyed request that had lost a file was then doubled in part | Any equal row counts under a key, but only where ids are lost |
| the tester | Under a reused key, new logs that equalled scattered stored ones were dropped with a plain 200. I had reasoned that a key is always certain | `partial_success` counts them |
| the tester | A whole block in another order was counted in `partial_success` | It is certain if the stored block has no other row within its times |

The model also showed a flaw of ids that rows do not have, and which stayed until [the ledger](ledger.md). After `c b` and `c b a`, or the like, pairs can vouch for two copies of a line of which one is stored. The sender is told. So the property asks of rows only as many copies as are stored.
Nor does it ask that the sender be told of three or more logs with certain times, since rows take neighbours in time for neighbours in their block.

A second reader found the first of those excuses right, since rows that cancelled more copies would lose a record. The others were wider than their reasons: any request with a span, or with any three records left out, need tell nothing, and one of two blocks could leave out anything.
Now spans excuse no log, the three must be those with certain times, a half must itself be left out, and two blocks have a bound too.

One guess was wrong. I took the second simulated failure for two events with equal bytes, which the oracle tells apart and no node can, and made the simulated ingester prefer the unstored one. The seed still failed. That choice changes no byte of a file, so it stays.

## The proof

**A correction:** the checker did not pass `--id-window` on to its servers. So its runs below had the usual window, but for the one with a wrapper. Its first true run under zero [found a double](bugs/fixed/N-a-paused-adoption-doubles-a-retry.md).

| what was run | outcome |
|---|---|
| The simulation, seeds 1,000,000 to 1,099,999, on d1e41537: 59,000 in which ids expire, 40,000 in which segments are lost too, 750 with recoveries and 250 with backups. A seed of the first two takes 0.09 s, since it has no queries, rebuilds or cleaning up | None failed. In 31,804, rows changed what was left out. The tester's two fixes came later, and have not had these seeds |
| The model, 100,000 cases; `equal_ids_give_equal_rows`, 256 cases through flushed and merged files | hold |
| `check --scenario accidents --id-window 0s`, seed 6701: 18 faults, 3 of them recoveries; 0.9M records | passed |
| The same with `--upgrade-from` 9246220c, seed 6702: 24 faults, 4 of them recoveries; 2.3M records. A wrapper gave the store a window of zero after its upgrade, and the nodes' counters showed rows being compared | Nothing was lost, doubled or wrongly counted. But the run **fails**, on two 410s for a tail's cursor of the other release, as [documented](../docs/upgrading.md). A first run also broke `HonestCause`, since the checker did not record the upgrade's restarts as faults |
| Another run of that scenario under a window of zero, with other faults | It broke `Rejections` three times. A late retry had joined an expired batch to a fresh one, and the judge held the whole count against the fresh one. The replies were right. The judge is not mended |
| 35 outside scripts on retries and recoveries, under the usual window and under zero | 34 and 33 held, and none broke. E2 did not reach its rate under zero, on the busy machine. L7's set-up fails under both, and holds on 3dbc815f: probably its ingester now sends its small file inside the commit, and leaves no upload |
| The 155 end-to-end tests of `retries::`, `identities::`, `durability::` and `accidents::`, under zero | passed |
| The sweeps `restores.py` (6 copies) and `chaos.py`, seed 67, under zero | held |

Even under a window of zero, ids last for the commit window, which is 10 s at least. So a short test or script never reaches the rows, and proves little. The simulation, the checker and the tests that wait for the expiry do.

## What it gains and costs

All of this was measured on a machine with a load of 100 to 250 on 32 cores, with a server that was only partly optimised. Times are rough.

**Bytes.** 6M records of the dense benchmark were loaded under a window of zero. 85 s after the merges had settled, `ids/` and `id-copies/` held 0.46 bytes a record together: 1,480 requests, no block, and 66,000 records, which I did not trace.
With the usual window's 0.75, that makes 1.2 in place of 37.8. So the 83 and 103 bytes would be about 46.4 and 65.7, if nothing else had changed. Those totals are computed. The whole bucket of that small run had 62 bytes a record, and 37 more in `catalog/`,
probably SlateDB's log, which had not been collected yet. The wide run did not finish.

**A backlog.** One node on eight cores, over the S3 stand-in with its latencies, held an hour of 3,000 services, 5M records, whose ids had expired. Then 1.5M new records of that same hour were loaded, as fast as it took them, in turn with a node that had kept its ids.

| | seconds, with rows read | seconds, without | rate |
|---|---|---|---|
| the first version, against 3dbc815f, which was fully optimised | 13.1, 8.5; in another run, 10.0 | 8.6, 8.2; 4.1 | 65%, 97%; 41% |
| the same, with 2M records among 6M | 13.7, 22.1 | 12.5, 12.1 | 91%, 55% |
| as it is now, against the same binary under the usual window | 6.4, 4.4 | 5.8, 5.4 | 90%, 124% |

Each run was cut short before its third pair. The mean flush shows the change better than the rates do: it took 2.7 to 6.7 times as long with rows, and now takes no longer.

At first, each of the 32 batches in flight fetched and decoded the same columns, and held a share of the 8 MiB that may be in flight while it did. Now the first loads each and the others wait for it.
In the profile of the first version, finding the row groups and probing their times took about a sixth of the node's processor. Of 1.4M records, about ten had the hash of a stored row's service and time.

**Not measured:** a backlog of logs with times in milliseconds among a busy service's rows. Nearly every time is then equal to a stored one, so each batch reads whole row groups. A hash of one more column in the cached keys, such as the host, would mend that.
Nor was a thin backlog among rows of the true density, which reads 4 bytes for every one of those.

## A key that is used twice

Past the window, new logs under a reused `Idempotency-Key` are left out if each equals a row of that key. No fix exists. Store `a c b` under a key in one history, and `a b c` in another. Both leave the same rows, since a row does not keep its place in its block.
They differ only in the hash of the whole request, which tells an order only to whoever tries every one. A late `a c` under that key is a cut retry in the first, and must be left out. So it is left out in the second, and its sender is told.
Keeping the order is what the pairs' ids did, at the size that the window is there to save. `rows_cannot_tell_a_reused_key_from_a_cut_retry_so_its_sender_is_told` has both histories. To use no key twice was for a while a rule of the interface and the guarantees, and is [advice again](ledger.md#three-other-questions-of-identity).

## What a request reads

| the request's records | what is read |
|---|---|
| are new, and younger than the window | Nothing |
| come again in the same blocks, or have stored natural keys | The row groups that may hold them, only to verify their checksums |
| are logs without uids that were batched anew, or that resemble a replica's | The same row groups, decoded |
| are older than the window, or than the newest purged log | One call to the leader, the time column of the row groups and tombstones of their service and times, and whole row groups where a timestamp matches |
| have natural keys, and a rule has dropped some level at their time | Their rows and tombstones |

An ingester caches these reads, in up to an eighth of its memory for writes. New requests in the same batch wait half a second at most. `stratum_ingest_sought_records_total` and `stratum_ingest_compared_rows_total` count this work.
