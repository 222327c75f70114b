# The benchmark: its data, and how it knows the right answers

A speed without a check on the answer rewards dropping rows. So every answer is checked, and the check has to work with 200M
records of history (later 2B), up to 400,000 more each second and about 100 queries a second, on the machine that is being measured.

## The generator

Everything is a function of (seed, start time, slice number). A slice is up to 32,768 records, and holds whole traces with their
log lines. It is made in two steps: facts (time, pod, template, a few seeds), then text. Its random numbers are SplitMix64, written
out, because a store loaded last week must still match and `rand` does not promise that.

| measured on one core of a shared machine | records a CPU-second |
|---|---|
| facts | 15M |
| facts, text and OTLP protobuf (prost) | 510,000 |
| the same, gzipped at level 1 | 370,000 |

The aim was 150,000. I expected to need a hand-written protobuf encoder, and did not.

A record is 212 bytes of protobuf (a log 205, a span 235), resources included, and 65 gzipped. Slower live streams have smaller
slices and so more resources a record: 222 bytes at 50,000 records/s, 270 at 1,000. A trace has 8.2 spans on average.

With hosts drawn freely from 40,000, most records of a request would bring their own resource, of about 200 bytes (computed; not
built). Real agents batch by host, so a slice draws on only a few of each service's hosts, and the next slice on others: 4,300
resources in 32,768 records. The price is that in thin history a host logs in bursts.

## The oracle

| option | memory | work during the timed run |
|---|---|---|
| load the same records into a second database | as large as the store | as much as the store's own, and it cannot say what was in flight |
| per-service columns of facts, with prefix sums | about 24 B a record: 5 GB at 200M, 48 GB at 2B (computed) | appending live records; a structure for each kind of query |
| **keep the answers, then replay the generator once** | the answers, and one slice a thread | none |

Only the last was built. Once facts turned out to cost 65 ns a record, storing them had no advantage left. The replay turns the
problem round: questions are indexed (by trace, id, service, "errors" or "all"), and each record is shown to the checks that it could
concern. Bodies are rendered only for records that some check reads, once for all of them.

Having the answer first keeps each check small. A page of newest lines needs nothing older than its last line. A percentile needs
no sorted list, only a count of the spans on either side of the answered value.

| 12,000 queries, and 45M live records after a history of | CPU-seconds | wall, 32 cores | peak memory |
|---|---|---|---|
| 20M | 115 | 4.4 s | 0.5 GB |
| 200M | 205 | 7.1 s | 0.7 GB |

Those were measured with empty answers, so no check could narrow its window. At the same slope 2B takes 1,100 CPU-seconds (computed).

**Live writes.** Each request has a time sent and a time acked. To a query, a record is certain (acked before it was asked), impossible
(sent after the answer came) or possible. Counts, sums and distinct counts only grow, so each must lie between its value over the
certain records and over the possible ones. Lists must hold every certain row and no impossible one, once each. A top-N may leave out
a group only if its certain total is no more than the last one shown.

**What it does not check.** That a request in flight is seen whole or not at all; a span's attributes and events; and, in a trace search,
the order among traces that overlap in time.

**That it can fail.** The unit tests answer every kind from a naive list of all records. Those answers pass, and each fails once a row is
removed, doubled or altered, a count is off by one, a full page skips its first row, an acked slice is missing or an unsent one is there.

## Reusing a loaded store

A kept store's history ends when it was loaded, so later its last 15 minutes would be empty, and the commonest queries trivial. One cure is
to shift the benchmark's clock back. But the server would then take all live records for late ones, which is another path through compaction.
So the gap is filled with more history of the same density, up to a tenth of the store, and compaction settles again before the nodes restart.

## First runs

Against a fake server that acks everything and answers nothing, 455 answers of 559 were judged wrong (an empty one is sometimes right). Against the first real
server none was, at 1M and 20M records, with the leader killed or paused too. With compaction not yet running, the answers claimed 3,373 reads and
the S3 stand-in counted 3,373. At 400,000 gzipped records/s the benchmark and the stand-in together averaged 0.38 cores over a run of which 23 s in
70 were sending.

## The code that lost

There is none. The two other oracles, the freely drawn hosts and the shifted clock were only reasoned about.
