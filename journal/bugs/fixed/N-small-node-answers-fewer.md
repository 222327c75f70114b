# N: An overloaded node of 1 GiB fails more queries than it did at e3ae1b8

- **State:** fixed. What remains is [the cost of other fixes](#cost), and no known issue
- **Test:** `tests::memory::a_count_over_many_services_leaves_others_room_to_read_ahead` and `tests::memory::a_trace_by_id_does_not_wait_for_a_place_behind_searches` in `query`.

## How it showed
With 200 people on `wide`, 17 scans failed at ddcfe70 where 1 had. On both commits a trace by id waited as long as any search: 25 s on a busy machine.

## Cause
No scan was refused. Each that failed had shown nothing in 10 s, on a node where all searches queue for 15 places. The median wait was 7 s already, so a small loss of throughput takes many past the limit.
A query there computes for 50 to 100 ms, and waits about a second for the bucket, since the node has 32 MiB to read ahead in.

1. [M02](M02-ordinary-queries-exhaust-the-node.md) charged what is decoded from summaries to that same pool, for three round trips. A count over 3,000 services took all of it.
2. Writes and merges have become dearer, so on a node that is short of processor more files are unmerged, and each query reads more of them.

## Fix
What is decoded from summaries has a pool of its own. A query that reads summaries then waited 5.1 ms for the bucket for each of its GETs, against 6.4 before and 4.8 at e3ae1b8, in one run each.
Traces by id count as a tenant of their own among the places to run, as SQL does. Their median wait in that crowd fell from 25 s to 0.4.

[The case that first showed it](../../cost-of-fixes.md) was run again on a quiet machine, three times for each commit, and no longer tells them apart by their failures or their p99s:

| | e3ae1b8 | 5ad1ec0 |
|---|--:|--:|
| scans failed, of 55 to 81 | 1, 0, 5 | 0, 9, 1 |
| everyday queries failed, of 1,133 to 1,563 | 6, 2, 3 | 2, 2, 2 |
| median wait of a needle, s | 5.6, 2.7, 5.3 | 1.0, 0.5, 0.8 |

## Cost
Queries may hold a further 3/16 of their share of `--memory`, which had been slack.

The second cause stays. It is [what the fixes for lost and doubled records cost](../../cost-of-fixes.md), and they are kept. It breaks no promise, and changes no answer: given time, the same files are merged and a query reads the same bytes.
In those quiet runs a record took 13% more CPU to load, and 26% more files were left at the end. In [the runs](../../memory-runs.md), on a machine so busy that nodes had little over one core, more everyday queries ran out of time than at e3ae1b8 on `dense`.
Give a crowd of 200 more than 1 GiB, or nodes that do not ingest.

## Review
A second engineer read the change and ran the outside counts on query nodes of 128 and 256 MiB, where 1,662 answers were right.
