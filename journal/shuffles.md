# Large joins and groups

## The problem

Scans were [shared among nodes](fan-out.md), but all that is above a scan ran on the node that was asked. On 60M records and nodes of 4 GiB, a join of spans to their parents
and `trace_id IN (SELECT trace_id FROM logs)` ran out of memory, on four nodes as on one. [Workers](sql-workers.md) made the first spill. The second was still refused, and so once
was a left join of the checker's (seed 5043), though both should have spilled.

## Spilling on one node

A hash join cannot spill, so a statement that runs out of memory is planned again with sort-merge joins. It was then refused memory that it did not need:

- DataFusion's fair pool gives each operator an equal part, and such a plan has dozens of operators.
- A sort on one key joins its batches, sorts them, cuts them up again, and counts the whole of the shared buffers for each piece. It cannot spill at that point.

We no longer join the batches. And the pool now refuses only an operator that holds enough to gain by spilling, since the kernel limits a worker in any case (`worker/src/serve/memory.rs`).
Our first pool still capped the sum of all requests, at twice its size, and the `IN` still failed: the sum is of bytes that are counted many times.

We did not see which of these the checker's join met. Two new runs of its seed pass, but a seed does not fix the timing.

## Shuffling

`datafusion-distributed` cuts a plan into stages and moves the batches. These choices were ours. Only those in bold were built.

| how a table is divided | for | against |
|---|---|---|
| Row groups, by a hash | No row group is read twice | Every node must agree on what rollups and summaries answer, or rows count twice. One that meets a damaged summary would not |
| The coordinator scans, and deals the rows out | Participants need no snapshot | All rows pass through one node |
| **Slices of time, cut by the coordinator** | Each is a plain `ScanRequest`, so it is right whatever answers it | Row groups that span a cut are read by both sides |

| how workers reach each other | for | against |
|---|---|---|
| A port for each worker | No copies | A worker would hold the cluster's secret, and the firewall need more ports |
| **Their nodes relay, over the port and the TLS that they have** | A worker can reach only its own statement's | Two more copies of each byte |

The library fails in three ways, each cured in `worker/src/serve/links.rs`. A task that panics looks as if it had ended, and a paused peer hangs the query: commit 8ffcbfd found those.
The third we found by reading: a task's partitions share one bounded buffer, so a sorted merge can wait for ever on one partition while another fills it.

We do not trust the cures alone. A plan is shuffled only if all its operators are on a list, and it comes back from protobuf unchanged. The answer is held back, up to 4 MiB,
until every participant has confirmed that its worker is alive and its scans were whole.

## What it gains

60M records over 14 days, 12.6M of them spans, on the S3 stand-in. Each node is a machine of 2 cores, with `--memory 4GiB`. Seconds, with empty caches and then three more times:

| | 1 node | 4 nodes | 8 nodes | times sooner, by the warm medians |
|---|---|---|---|---|
| Spans joined to their parents | 27.7; 22.1, 20.4, 24.8 | 9.1; 8.0, 7.0, 7.1 | 7.9; 5.9, 5.7, 5.2 | 3.1 and 3.9 |
| `trace_id IN (SELECT trace_id FROM logs)` | 21.3; 17.0, 19.8, 19.6 | 11.5; 8.1, 8.0, 7.0 | 6.8; 5.1, 4.7, 5.1 | 2.4 and 3.9 |
| `count(DISTINCT attributes['user.id'])` | 5.7; 0.7, 0.8, 0.8 | 2.5; 0.6, 0.8, 0.6 | 3.0; 0.7, 0.7, 0.6 | 1.3 and 1.2 |

The aim was 80 s on one node, 2.5 times sooner on four and 4.5 times on eight. One node meets it. Of the six ratios only one does.
A second run, on a later build, gave 3.9 and 4.9, 3.3 and 4.3, and 1.0 and 1.0. Four and eight nodes took about as long as before. The one node was slower (26.7 s and 23.5 s), so this is no gain.
Part of the joins' gain is that their hash tables fit, where one node must sort. In one profile of the two joins on four nodes, the coordinator's cores were a quarter idle,
and the worker's operators took half. We did not find what eight nodes wait for.

## Under faults

`stratum-lab check --scenario shuffles --faults 20`, seeds 1 to 4: 668 large answers checked, at least 328 shuffles answered and 222 cut short, and no promise broken.
With a planted bug, in which a peer's broken stream counts as ended and nobody waits for confirmation, seed 1 breaks `ExactWideJoins` and seven others.

## What DuckDB found

With `--shuffle-above 0`, a third of the [random queries](sql-answers.md) are shuffled. The 300 of the usual tests passed. Of 5,000 more, **12 were wrong**, and the ten that we
looked at had one cause: `datafusion-proto` leaves out a window's `FILTER`. Our check of the encoding compares the text of two plans, which leaves it out too. Such windows now stay on one node.
After that, 20,000 had no failure. They include those seeds, and 5,736 were shuffled.

## Wrong guesses

- That the library would keep a slice on one node. It starts at a random one, so a repeated query read 1.1 GB from the bucket again. In a fixed order it reads 15 MB.
- That `count(DISTINCT)` of a user id was a large query. Each morsel sends only its distinct values, and one node does it in under a second.

## Left

- A semi join matches every copy of a key with every other. Making the subquery distinct first should cut the `IN` to a few seconds, on any number of nodes.
- A scalar subquery, a recursion, `unnest`, `VALUES`, `range`, and a window with `FILTER`, `DISTINCT` or `IGNORE NULLS` keep a whole statement on one node. So does a sort with no join or group.
- A participant that has no free place declines, and each node builds a join's runtime filter for itself.
- A progressive answer that is shuffled has empty previews.
- No test makes a task panic. The hook that ends its process is a few lines, and a worker that dies is tested.
