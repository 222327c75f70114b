# Attacking the id window

Most ids now expire after `--id-window`, and [stored rows answer older retries](../docs/deduplication.md#late-retries). An engineer who had written none of that tested it for an hour, as a client.
The promises and the tests were written from the documents and the design, without reading the server's code. The same hour tested the new paths of queries.

Everything ran on one machine of 32 cores whose load was 80 to 260, so no time here is a benchmark. The bucket was an S3 stand-in, without delays unless they are named.
The scripts are not in the repository. "d1e41537" is the author's own build from that commit: a build of b0256928 took 23 minutes, and testing did not wait for it.

## What is promised

| | the promise |
|---|---|
| Acks | An acknowledged record is in every later snapshot. A request adds its records in one snapshot or not at all. A valid write that is not acknowledged gets a retryable error |
| Retries | A span, a log with a uid, a file's line, a request with a key, and a block or a run with an identity are stored once: on any node, however they are regrouped, for as long as the rows are kept. That holds through takeovers, `recover`, a restore and an upgrade |
| New records | Whatever has no identity, or differs in a field that identifies it, is kept. Nothing is left out in silence if chance could explain the match |
| Replies | A match on a key, a name or certain times gets a plain 200, and any other is counted in `partial_success`. No retry is acknowledged while the file of its rows is missing or damaged |
| Freshness | An answer that is not `stale` has everything that was acknowledged before the query began. A stale one lags by at most `--stale-limit` |
| Exactness | An answer is exact for one snapshot, from rows, rollups, summaries and caches alike, or else it fails or says that it is partial |

## What did not hold

1. **New logs were dropped in silence under a reused key.** Six logs were stored with an `Idempotency-Key`, a `service.instance.id` and times of 0 to 5 ms. After the window, a request with that key had logs of 0, 4 and 9 ms.
   It got a plain 200 and added one row. Ids, in this release and the last, keep all three. Since c1018b3a the two are counted in `partial_success`. They are still not stored.
2. **Resources without a `service.name` share one space of uids, at any window.** Two deployments, which Kubernetes' attributes make two services, each sent a log with the same uid and body and no time. The second got a plain 200 and no row.
   The other way round, a span or a log with a uid is stored twice, under one service, if a Collector adds an equal `service.name` before the retry. Ids rest on the name that was sent, while the guarantee spoke of the service. Fixed later: a uid is now hashed with the service of its row. A span keeps the name that was sent: its random ids cannot collide, so the change would only double more of them.
3. **A row does not show whether its time was stated or only observed,** if the two are equal. Past the window, a log that differs from a stored one in nothing else is dropped with a plain 200. Fixed later: such a row has a letter in its mark. Rows of 9246220c have none, so where their ids are lost, a log with only an observed time still matches an unmarked row. Marking both cases would have been exact there too, but would mark nearly every row of an SDK.
4. **Some true retries with certain times are counted in `partial_success`,** where a plain 200 was promised: a whole block in another order, until c1018b3a, and still a piece of a block that was not in the order of its times. Since that commit, so is a cut retry under a key. No row is lost or doubled.
5. **[Uploads just after a recovery can pass for another history's](bugs/fixed/N-an-upload-after-a-recovery-is-a-stranger.md),** and then stay until they expire. The last release does the same.

The first four came from 77 histories that were made by hand. Each sends some requests, waits for ids to expire, and sends others. They ran with a window of zero, with one of 12 hours, and on 9246220c, and the three lists of rows and replies were compared.
With 12 hours, every case that both ran matched the last release. The random test below found none of the first three: it never makes a new record that equals a stored one.
The histories ran again on e21007c0, which confirmed what c1018b3a changed. There the random test fails its check of replies, on cut retries under a key, as the fourth finding says.

## Random retries

Ten clients (five on a folder) sent *units* of 2 to 64 records to three nodes, and sent pieces of them again at every age: cut, shuffled, grouped with others, as JSON or protobuf, with keys reordered, with parsing on or off, and up to three at once.
A unit is one of 26 kinds: OTLP logs with fine, coarse, unordered, observed, future or no times, with uids, keys, refused neighbours or a line that is meant twice; spans; `_bulk`; Loki; lines; and files through `stratum ingest`.
Values include bytes, nesting, NaN and repeated keys. *Twins* are new units that differ from a stored one in one field, or only in a value's type.

Every 7 to 30 seconds, a census on any node held each record's count between what had been acknowledged and what had been meant. The window was zero unless one is named.

| commit | seconds | what happened | requests with a 200 | pieces resent over 90 s after their ack | result |
|---|--:|---|--:|--:|---|
| 9246220c | 130 | nothing: a check of the judge against the last release | 4,247 | 375 | held |
| d1e41537 | 194 | merges | 6,628 | 1,786 | held |
| d1e41537 | 319 | 15 faults; `recover` twice, once without `cluster/`; a backup under load, and its restore | 9,831 | 5,476 | held |
| d1e41537 | 288 | both copies of ids deleted: while running, while stopped, and before `recover`; 4 faults | 8,979 | 4,067 | held |
| d1e41537 | 324 | a rolling upgrade from 9246220c, `upgrade`, 14 faults, `recover` | 9,933 | 7,187 | held, but no id expired |
| d1e41537 | 319 | the same, with the window set to zero in the store's manifest | 9,578 | 6,523 | held |
| d1e41537 | 390 | the retention cut and raised; the bucket's clock a day ahead and back; two data files lost, and `recover --keep-all` | 10,923 | 3,766 | held |
| d1e41537 | 347 | a cloud's delays; five pauses of 50 s, which outlast the ids; five kills | 3,024 | 1,790 | held |
| b0256928 | 254 | a folder, a window of 45 s, 22 faults, a restore | 7,163 | 2,813 | held |
| e21007c0 | 292 | 16 faults, `recover`, a restore, ids deleted | 9,786 | 4,531 | no loss or double; **failed** on the replies for 74 units with keys |
| cd38e0b1 | 226 | 13 faults, `recover` | 7,624 | 2,997 | the same, for 48 |
| b0256928 | 129 | ids deleted, with nothing exempt | 4,095 | 303 | 56 units doubled, as documented |

A fault is a kill, a pause or a SIGTERM, half of them aimed at the leader; a kill of all nodes; or a bucket that loses replies. Once ids were deleted, the runs did not resend what [is documented to double then](../docs/deduplication.md#if-ids-are-lost).
The last run did, to show that the judge can fail, and only those kinds doubled. One more run on a folder had found nothing in 248 s when a mistake in the script ended it.

An upgraded store has a window of 12 hours, and no flag changes it. That is why the first upgrade run compared no rows.

## Damage and backlogs, on d1e41537

- **A data file was deleted, cut, overwritten in two places, or made unreadable after its ids had expired.** Retries got a 503, and nothing was doubled once the file was back.
  With 64 bytes overwritten near its end, they got a 200, which the script called a failure. But a query still read every body rightly from that file, and the last release answers alike.
- **Rows were dropped for good, and the retention raised.** Retries, cut or whole, were counted as rejected.
- **A backlog of 1.2M logs, of which 800,000 had outlived their ids,** went regrouped through two ingesters of 256 MiB, one of which was killed, with a cloud's delays. Each was stored once.
  The other ingester peaked at 91 MiB of anonymous memory, and its fresh writes waited 0.4 s at the median and 1.1 s at most.

## Answers

Four query nodes ran with `--window-above 0`, the local tier and a cloud's delays. Six writers sent fresh, late and early rows, and cut retries. Ten readers asked for counts and sums by a field, histograms, values, the newest and oldest rows, ids and traces, with and without `round`.
Each answer was compared with one computed from the acknowledged requests. Where a request was still in flight, SQL at the answer's snapshot said whether it was there, and that it was whole.
Nodes were killed, with and without their caches, paused, drained, and cut off from their peers or the bucket.

| commit | seconds | records | faults | answers judged | not judged, since that SQL failed | wrong |
|---|--:|--:|--:|--:|--:|--:|
| d1e41537 | 50 | 76,648 | 3 | 934 | 2 | 0 |
| d1e41537 | 300 | 462,676 | 17 | 7,821 | 8 | 0 |
| b0256928 | 420 | 580,532 | 22 | 6,997 | 10 | 0 |
| e21007c0 | 300 | 554,988 | 22 | 12,553 | 3 | 0 |
| cd38e0b1 | 240 | 461,788 | 18 | 11,203 | 8 | 0 |

In each long run, the nodes' logs show over 10,000 queries with files in the window, and 600 to 1,000 with cached sums of summaries. Cached tiles of rollups were hit 34 times at most, so they are hardly tested.

## The recorder

The outside recorder ran once on b0256928, with the new seed 18071 and the default window: 9.9M records, 7,851 queries, 53 faults and 18 changes of leader. **It failed,** on the promise that the bucket ends up with only what the catalog knows: that is the fifth finding.
It found no loss and no wrong answer. Its only doubles were the documented ones, of single logs without an identity. The promise on a bucket that refuses only writes was not exercised.

It ran once more on e21007c0, with the new seed 18422: 17.7M records, 15,469 queries, 53 faults and 22 changes of leader. Nothing broke but those documented doubles. It called the run vacuous, since no query was passed on by a node that had lost the bucket. Nothing had been done about the fifth finding, which this seed did not show.

## Not tried

A window of hours in real time, and so generations of four hours. gRPC, compression, Loki's protobuf, syslog, `ingest --follow` and a second tenant, past the window. A real Collector. Stores of format 3, and going back to the last release.
A node with a wrong clock. Files of millions of rows. A real bucket.
