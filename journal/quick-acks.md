# One round trip for an SDK that is dropping records

**The problem.** An OpenTelemetry SDK at its defaults has one request of 512 records in flight, queues 2,048, and drops the rest. So it can send 512 records for each
*mean* ack, plus the 25 to 35 ms that Python takes to encode them. At 3,000 logs a second Python's SDK lost 29,033 of 90,000.

## Every wait on an ack's path

The stand-in's PUTs take 60 ms at the median and 250 at the 99th percentile, and its reads 30 and 150. Means are computed from that.

| wait | mean, ms | what was done |
|---|--:|---|
| for other requests | 4 to 400 | none for a full batch; little while requests are few |
| decoding, asking for the ids, encoding | about 5 | nothing |
| the file's PUT | 72 | beside the version, for a full batch |
| the leader's look for another node's file | 38 | gone where the leader uploads the file |
| the version that is being written | 0 alone; about 45 at ten requests a second | nothing. The catalog has one write in flight |
| the version: the slowest of two PUTs and three reads | about 105 | nothing. The reads fence it, and would leave a gap if they were sent earlier |

The roofline is one PUT, 72 ms. Two rounds of PUTs come to 182 ms, which is 2,400 records a second. So having the leader upload first, which was the plan, could not reach 3,000.

## Options

| | |
|---|---|
| The upload is the commit | Every query would have to list the bucket. Not built |
| Send each PUT twice, and take the first reply | About 120 ms (computed), for twice the PUTs. But it leans on the stand-in's latencies being independent, and leaves late writes of the catalog's log behind. Not built |
| **The leader uploads, then commits** | Changes no invariant. Built, for files of up to 128 KiB that have a request of 100 records or more |
| **The file is logged in its version** | Built, for a request of exactly 512 records in one block |

A logged file breaks an old invariant, that a durable version lists only files which exist. The version's row and the commit's copy both hold the bytes, as a redo log does, and
nothing is published until all three writes are durable. A new leader and a recovery upload what is missing. A node that reads the catalog without a leader goes by the version before.
`verify` and `backup` wait two seconds, and then ask for a node to be started.

Logging every small file would bring all small acks to about 120 ms (computed). It was kept to the one sender that loses data by waiting, since a slow PUT then holds up everybody's version,
and a bucket that refuses `data/` but not `catalog/` keeps the next leader from starting. For the same reason a leader logs a file only within two seconds of a prompt upload.

## The budget

Doubling the budget of flushes would have added files where queries mind them most, on a busy cluster. Instead the wait follows what it saves. While batches hold one request each,
the cluster's rate counts half. A full batch has five times the budget, so an SDK keeps its rate beside other traffic, up to about 40 files a second (computed).

## Measured

`stratum-lab acks` for 50 s after 20, once each, with all runs side by side on eight cores of a busy machine. The new server was built with less optimisation.

| p50 / p99 ms; dollars a month for requests | aim | 3dbc815f | 90d63a75 | what gained it |
|---|--:|--:|--:|---|
| `--lone --ingesters 1` | 170 | 230 / 491; $247 | **183** / 474; $280 | the leader's upload. The client sends 4.9 requests a second in place of 4.0 |
| `--requests 10` | 220 | 315 / 701; $414 | **239** / 525; $428 | that, on one node of two, and the shorter wait: one more PUT of data a second |
| `--requests 140` | | 450 / 787; $466 | 456 / 848; $461 | |

**Both aims were missed,** by 13 and 19 ms. Neither load sends an SDK's full batches. A flush takes three PUTs on every path, and one HEAD fewer if its file is carried.

`bench/clients.py python RATE`, for 30 s before and 40 s after:

| logs a second | lost by 3dbc815f | by 90d63a75 |
|--:|--:|--:|
| 2,700 | | 0; 0; 0 |
| 3,000 | 32% | 0; **0.5%; 1.2%** |
| 3,500 | | 7.6% |
| 4,000 | 50% | 18% |

The ceiling went from about 2,000 a second to 3,250, so **3,000 is not yet safe**: a few slow acks in a row overflow the queue. What is left is the slowest of three PUTs and three reads.

The simulation plays its stories of faults, accidents, sick nodes and recoveries with carried files, on 200 seeds. Its oracle checks that nobody is told of a file, or reads it, before the bucket has it.
A real node was also killed while the bucket refused a logged file. After a restart, and in another run after `stratum recover`, its records were there once, also when they had been sent again.

## Found by the whole suite

In seed 67 a leader was suspended between taking a commit and uploading its file. The store was recovered meanwhile, and on waking it uploaded a file that no catalog could account for. It now waits for a valid lease first.

## From 2,700 a second to 4,500

At 4,000 a second a batch fills in 128 ms, of which Python's encoding takes 35. So the mean ack must be under 90 ms, while one PUT takes 72 and the slowest of a version's six requests about 116.
No arrangement of single requests can do that. Three things were built, and each is needed on a busy cluster.

| | mean cycle of the SDK, ms (computed) | |
|---|--:|---|
| before: a quiet cluster; a busy one | 155; 250 or more | On a busy one its request joined a large batch, and its commit missed every second version |
| **A batch of its own** (`ingest::batch`) | 155; 232 | It also stops an SDK from cutting everybody's batch short |
| **Each request of the version is sent twice** (`system/hedge.rs`) | 113; 146 | The mean of the quicker of two PUTs is 48 ms, and of the slowest of six such pairs 73 |
| **The sequencer waits for the SDK to return** (`leader/commit_delay.rs`) | 113; 113 | Others then wait about 130 ms for a version, where they waited 170 before |

Hedging had been turned down above, for two reasons. *It leans on latencies being independent:* that stands. S3's own advice is to repeat slow requests, since they take another path, but what it gains there was not measured.
*It leaves late writes behind:* those are the same as a retry's after a timeout, which the catalog had to survive anyway. The log's second PUT is refused by its condition. A copy is not deleted until its twin has ended.
A twin is dropped after a second, before it is polled again, so a leader that wakes from a pause sends none.

**Who gets it.** Every full batch used to count as urgent. But an SDK sends full batches from about 100 records a second, so on a large cluster hundreds that run no risk would have spent the budget of the few that do.
A batch's own times say how fast it filled, with no need for the two clocks to agree. The last quarter is used, so that a burst shows at once. The budget could then be four times larger.

| `bench/clients.py python RATE`, 30 s: lost | 1f0f46c9 | with these |
|---|--:|--:|
| 4,000 | 12% | **0; 0; 0** |
| 4,500; 5,000 | | 0; 0 |
| 1,500 and 2,500, with `--busy 16000` | | 0; 0 |
| 4,000, with that | 50% | **0; 0; 0** |
| 4,500, with that | | 0.8% |

`--busy 16000` adds eleven ingesters, and traffic that makes about 46 files a second, where the true rate makes 38. Several runs shared eight cores, and the new server was built with less optimisation.
The three changes were not timed apart.

**Other senders.** Any file with a request of 100 records is now logged, while the cluster commits 2 to 20 files a second, unless a retry could double its rows.
At first there was no lower bound and no such exception. A test that kills an ingester between its upload and its commit then found its records stored, since the commit had left with the file.
That is allowed of a request without an ack. But one without an identity would have been doubled by a failed upload, where it used not to be.

| `stratum-lab acks`, 28 s, once: p50 / p99 ms; dollars a month | aim | 1f0f46c9 | now |
|---|--:|--:|--:|
| `--lone --ingesters 1` | 115 | 195 / 508; $265 | **118** / 296; $403, for 7.4 requests a second in place of 4.6 |
| `--requests 10` | 165 | 245 / 719; $442 | **210** / 444; $429 |

A second run, with registrars and that lower bound, gave 131 and 187 ms, and the SDK lost nothing at 4,000 in four more runs, two of them busy.

**The first aim is nearly met, and the second is missed.** At ten a second, a request waits for half of the version in flight, and then for its own, which has the slowest of three or four PUTs. Hedging every version would reach about 125 ms, and double
the bill of a store whose senders lose nothing by waiting. Two versions in flight would end the rule that only the last can be incomplete, on which recovery rests.

## What a second reading found

No way to lose or double a record. These were wrong:

- **A bucket that refused only data files took queries down too.** The leader gave up as soon as a probe could be written, and no successor could begin without the logged file. It now stays, and serves queries, until the file is there.
  If it also dies in that time, nobody leads until the bucket takes the file.
- **`verify` and `backup` refused a store whose leader had died in such a commit.** They now read the file from the log, and write nothing to the store.
- **They said "nothing is lost" of a logged file that had been deleted after its ack,** although a running leader drops it from the log without a look. A version that has a high-water mark had all its files, so that file is now reported as missing.
- The fault checker had no sender whose files were logged. It now has one, and its ordinary requests are logged on a quiet cluster.
