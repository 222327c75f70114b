# A flood of retries must not feed itself

**The problem.** On real machines at 1.9M records a second, the leader fell behind, and ingest collapsed within 40 s and never came back. Two things in the writers kept it so.

- **They took on half a minute of work.** Only memory and the queues for the processor limited them, and they held 6.3 GB each. Flushes took 17 s, so senders were told to retry requests that were then stored after all.
- **A retry cost far more than a write.** Before a record is left out as a retry, the row groups that may hold it are read and verified. A gateway's request has hundreds of services, so that is nearly every row group of its seconds, on each node that gets such a retry.
  It took three cores of eight and 230 MB/s a node, and most retries ended in "still looking".

## What was built

**A limit on rows in flight** (`ingest::in_flight`). Once a tenant's flushes take 4 s, it may have only as many rows in flight as were finished in the last 4 s, and large requests beyond those are refused unread.
Refusing while the oldest flush is old was simpler, but lets everybody in whenever that one ends. A fixed limit would be wrong for either a small node or a slow bucket.
In its test, a leader that takes a third of what is offered stays busy, and no admitted batch waits over 8 s.

**An allowance for reading** (`ingest::read_allowance`).

| | |
|---|---|
| Share footers and verdicts between requests | It saves the processor, but each node still reads all that the cluster wrote: 2.6 GB for a stall of 20 s (computed) |
| Refuse the retries that there is no time to check | They come back, and a Collector's queue fills behind them, which loses new records |
| Keep each upload's ETag in its entry, and trust a young file that still has it | Nearly as weak as the next, for a new field in every entry |
| **Read up to 16 MB a second, and beyond that only see that the files are there** | Built, for records under ten minutes old |

**That narrowed a guarantee, and [the allowance has since been removed](bugs/fixed/KN4-a-flood-of-retries-is-acknowledged-unread.md).** In a flood, a retry may be acknowledged although a file that holds its rows was damaged in the minutes since the bucket verified its upload. A missing or shortened file is still noticed,
and so is any damage for older records, which are what people send again after an accident.

A claim is also now ruled out of most files by its times alone, and a row group that is known to be sound no longer queues for memory.

## Measured

**The collapse was not reproduced on one machine.** Every request of 200,000 thin records a second was sent again after 10 s, to two writers, for 50 s. Both builds kept up, with a p99 under 1.4 s.

| once each, merges included | GETs | HEADs | GB read |
|---|--:|--:|--:|
| before | 28,935 | 10,458 | 3.7 |
| after | 6,730 | 2,178 | 2.1 |
