# Fast acks on a budget of PUTs

**The problem.** Every batch waited 500 ms for more requests, so a lone client had its ack after 640 ms. We had thought of that as latency. For a
client with a fixed number of requests in flight it is throughput, and what does not fit is dropped before Stratum ever sees it. At their defaults
Python's SDK lost 48,256 of 80,000 logs at 2,000 a second, and a Collector without batching 41,100 of 200,000 at 5,000.

Yet a flush is a PUT, and usually a second one for its commit. One PUT a second is $13 a month, and a store of 100 GB a day should cost under $400.

## The options

Two nodes on the S3 stand-in at its usual latency, taking 5,500 records a second. Acks are p50 / p99 in ms, and bills are dollars a month for requests;
storage adds $16.

| | 10 requests a second | 140 requests a second | |
|---|---|---|---|
| a fixed wait of 500 ms (52141bb) | 599 / 898, $279 | 451 / 910, $358 | worst of three |
| no wait; a fixed wait of 50 ms | 180 / 515, $402 | 228 / 507, $977 | once, with another sender |
| rows inside the commit, so one PUT for both | | 156 / 356, $230 (computed) | SlateDB alone |
| a budget of 11 flushes a second for each node, with the later first merge | 177 / 398, $336 | 299 / 601, $524 | once |
| the same budget for the whole cluster | | 379 / 718, $425 | once |
| **that, with the later first merge** (80f02ce, 591fd33) | 248 / 541, $314 | 381 / 739, $360 | worst of three |

- **Rows inside the commit** win on both counts. But they would have to reach query nodes through the change feed, and would be lost with the catalog.
- **A budget for each node** needs no help from the leader, but the bill then follows the number of nodes. Divided among them in advance, it would
  give a lone client of three nodes under 4 flushes a second, where it can use 6. So the leader counts commits, and sends the rate with its heartbeat.
- **The later first merge** pays for the extra flushes. A first merge is three PUTs and a commit, and leads to merges of indexes and rollups. A stream
  that keeps flowing, with under 50,000 rows and 64 files waiting, now waits 10 s and not 2. The price is that a query of its newest minutes opens more
  files: 10 in place of 5 at one flush a second (simulated). We did not time such queries. Streams over 25,000 rows a second merge as before.

The two other rows with a budget were one-line changes to the last, and were never committed.

## The rule

    wait = interval × clamp((flushes a second × interval / 4.4)⁸, 0.01, 1)

A token bucket was the obvious design, and we did not build it. Across nodes its balance is known a second late, so they would all flush at once
for a second, and then all wait. A wait that rises with a moving average needs no shared balance, and settles by itself just under the budget.

- The wait is never longer than the interval, so 500 ingesters or many tenants cost what they did.
- The budget is stated for each interval, so `--flush-interval` remains the one setting that trades acks against the bill. A folder has 80 ms.
- A node also counts its own batches. Commits stop when the bucket stalls, and by the leader's figure alone every node would then flush at once.

## Measured

`stratum-lab acks`, on quiet virtual machines of 8 cores, for two minutes after 30 s. The worst of three runs, with the server just before 4fcc1f7.

| | aim | before | after |
|---|---|---|---|
| `--lone`: one request in flight | 200 / 600 | 654 / 974 | 152 / 422 |
| `--lone --folder` | p50 30 | 514 / 551 | 22 / 46 |
| `--requests 0` | $30 | $24 | $26, with the new probes of the bucket; $24 without |
| `--requests 140`, minutes 14 to 19, when files are being deleted; once, on a busy machine | $400 | | 380 / 744, $357 |
| `--ingesters 500 --requests 500 --rate 20k`, flushing every second; once | as before | 1,160 / 1,480, 337 PUTs of data a second | 1,168 / 1,485, 335 |
| the same with 100 requests a second, every 30 s; once | as before | 26.7 PUTs of data a second | 26.3 |
| `bench --preset ingest --records 1M --duration 60s --cores 6`: p99 at 400,000 records a second | 1,000 | 885 to 1,161; three of six missed | 792 to 1,078; **one of eight missed** |
| the same with `--flag flush-interval=350ms`, four runs | | | 691 to 843 |

Each run of `acks` ended with an exact count. On a busy machine, `bench/clients.py` lost none of Python's 2,000 logs a second or the Collector's 5,000, in three runs each.

**The interval then went from 500 ms to 400,** with the same budget of 11 flushes a second. At 400,000 records a second three nodes have six batches open, which is over the budget,
so each waited the whole interval. The same benchmark, taking turns on two machines:

| longest wait | ack p50, ms | p99, ms |
|---|---|---|
| 500 ms | 479 to 567 | 839, 870, 872, 903, 916, **1,057** |
| **400 ms** | 419 to 453 | 747, 758, 780, 814, 887, 889 |

With 400 ms, once each: a lone client 146 / 395 ms, and on a folder 21 / 26; 10 requests a second 231 / 473 and $312; 140 a second 377 / 715 and $363; idle $16.

A cluster within its budget pays nothing for that, and one that is over it up to a quarter more for its flushes. We did not hedge slow PUTs: with the stand-in's latencies a second one that
starts at the 95th percentile gains about 25 ms at the 99th (computed). Nor did we let the budget grow with the rate, which would cut the files of a large store into many more.

## Still wrong

- **The budget does not grow with the store.** At 400,000 records a second it is spent, and batches wait the whole interval.
  A large store could afford more PUTs, but they would be more small files for queries of the newest seconds. We left that to the setting.
- **One busy tenant slows the acks of all**, though never beyond the fixed wait that they had before. An SDK's full batches have since got
  [a budget and a path of their own](quick-acks.md).
- After a takeover the new leader's rate starts at zero, so for about a second only each node's own count holds it back.

## Wrong guesses

- We first called a stream thin by its bytes, under 4 MiB. The simulation showed that this also delayed 40,000 rows a second, and raised
  the files for its last 15 minutes from 38 to 46. Rows are what a scan pays for.

## The budget as built

- The whole cluster has a budget of 4.4 new files for each `--flush-interval`. While it flushes fewer, a batch waits less, down to a hundredth of the interval. The budget is up to twice as large if few requests would share a file, and has 84 more files for fast SDKs.
- It is also at least one file for every 32,000 records, which is more from 352,000 records a second on. An interval over 400 ms raises that number of records in proportion.
- On a node that refuses most writes for lack of CPU, a batch waits at least 500 ms. While the bucket throttles, it waits at least a second, unless it is a fast SDK's.
- While the cluster takes over 200,000 records a second, the leader sends each request of a commit twice, and ingesters send the slowest upload in twenty again. No upload to a folder is sent again, and nothing is where the bucket limits writes to a name.
- Up to four threads then encode a file, while the registrars are asked about its ids.
