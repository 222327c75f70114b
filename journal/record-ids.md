# An id for every record

[The first design](retries.md) gave ids to single records only on a quiet cluster and for five minutes, hashed the sender's bytes into 64 bits, and acknowledged every match in full. Each of those
lost or doubled records ([E01](bugs/fixed/E01-equal-events-dropped.md) to E13). They shared one cause, the definition of ids, so that was changed once. [The guarantees](../docs/guarantees.md#acknowledged-means-durable-once) state the rule.

## Decisions

| question | chosen | the alternative |
|---|---|---|
| what is hashed | the decoded record; of a span or a log with a uid, only what names it | its bytes, with fields sorted: JSON and protobuf still differ in lengths and defaults |
| the hash | 128 bits of BLAKE3 | 64 bits under the store's secret would halve the space. But a recovery without `cluster/` makes a new secret, and would forget every id |
| a cut block of logs | an id for each pair of neighbours, and the rule for an identity applied to runs of stored pairs | an id for each log: two logs that were each stored, but never together, would pass for a piece |
| a record that occurs twice in a block | the second has another id | one id, so that a stored record cancels any number of equal ones |
| a verdict that changes between tries | a receipt with the range of times that was stored, revised by compare and swap | a marker id for each refused record, which every retry would have to look up in a second round |
| when an id expires | by its own time, which is its row's. One without a time has a receipt | a receipt for every id, which triples the leader's memory |
| stores of e3ae1b8 | their ids of requests are looked up beside the new ones, and [for an hour](bugs/fixed/N-retry-cut-across-the-upgrade.md) those of blocks and records | all of them always: twice the look-ups for ever, for ids that lasted an hour |

The simulation found two faults in the first attempt, both in recovery. A file's lineage lacked the receipts that its commit had revised. And a row that was stamped on arrival was cut as a repeat of a copy that had expired.

## What it costs

- **Stored bytes** (computed): 16 for each record and about 27 for each block of logs, twice. That is about 38 a record, as much again as the data. A flushed file holds its ids too, until it is merged.
- **The ingester** hashes every log with BLAKE3, and holds about 70 bytes more for each record until its ack. It still computes the old 64-bit digest, for the old ids of requests.
- **The leader** takes about nine times as many ids at a high rate, of twice the size, and merges them. Its cache holds fewer minutes, so more late records cost a GET.
- **Measured,** once each and on a machine with a load of 60 to 90, so roughly: 12M of Kestrel's records, sent as fast as one ingester and a leader of its own took them into a folder.
  The ingester used 51 s of processor against e3ae1b8's 38, and the leader 10 against 3.5. `ids/` had 190 MiB, twice, against 70. A leader with `--memory 512MiB` took 30M at 520,000 a second within 370 MiB.
  One with 256 MiB took 690,000 a second, and peaked at 258 MiB. Later runs give [the wait for an ack](cost-of-fixes.md), and [`--scenario overload`](bugs/N-acks-fall-under-overload.md).
- **The list of segments** was one row of the ledger, with about 90 bytes for each million ids. It is now [a tree](bugs/fixed/N-the-list-of-id-segments-grows.md), of which that row is the top.
- **Each segment has a Bloom filter** of 2 bytes for each id, [for ids that are scattered](bugs/N-random-uids-without-a-time.md). That is 4 more stored bytes for each record.
- **Upgrading:** there is no way back. [The guide](../docs/upgrading.md) says what to do.

## Under the checker

`stratum-lab check --scenario retries --duration 1h --rate 1000 --memory 2GiB --seed 44001` was run once, against 62a37f9, and passed. It offers 250,000 records a second while the leader is killed and the bucket loses replies,
then is calm for an hour, and then does the same again. Of 33M acked records, none was lost or doubled, and no innocent repeat was left out in silence. No node took over 1,250 MiB.

| repeats that were acked | in all | of records first acked at over 187,500 a second | the latest came after |
|---|--:|--:|--:|
| regrouped | 8,097 | 1,963 | 3,700 s |
| cut | 3,707 | 1,420 | 3,698 s |
| innocent | 7,196 | 357 | 3,686 s |

e3ae1b8 forgot cut retries after five minutes, and regrouped ones after an hour. The scenario has not been run against it. Three late retries were never sent, because the checker chose gRPC for a batch in JSON, which it no longer does.
