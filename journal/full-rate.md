# Kestrel's full rate

**Writing reaches the full rate on 20 cores. Queries beside it miss their targets, by more the longer it runs.**

Every run was made once, with the server of the commit "Record quiet runs against the baseline, and the speed of the scan" (851ac22).
Later changes are not in these figures. Machines were virtual, of 8 cores and 32 GiB; their speeds differ by up to a factor of two, and their
network costs CPU. `--snapshot-lifetime` and `--query-timeout-max` were 1m, to fit the bucket. The crowd was 200 engineers asking every kind.
Traces, lines and the final count are always checked; of totals, percentiles and trace searches only a sample is.

## The full rate

Half the machines had the roles `ingest,compact,catalog` and half `query`. The bucket was 8 shards. 200M records over 14 days loaded in 63 s.

| cores | preloaded | records/s offered, and taken | minutes | ack p99 | worst everyday p99 | checked |
|---|---|---|---|---|---|---|
| 16 | 10M | 475,000 | 4 | 1.39 s | 0.60 s | 0 wrong; 1 total in 50 |
| 32 | 20M | 950,000 | 4 | 1.05 s | 0.80 s | 0 wrong; 1 total in 50 |
| 64 | 200M | 1,900,000 | 20 | 1.27 s | 3.29 s | 0 wrong; 1 total in 300 |

The last run's final count, of 2.5 billion records, was exact; checking took 349 s on 8 cores.
These are rates that held, not the most that would. After ten minutes of the last run, a writing node and a query node were destroyed and the
leader, another writing node, was cut off for 30 s, all at once. The writing node was replaced 95 s later. The query node was not.

| | target | apart from that minute | that minute | |
|---|---|---|---|---|
| backlog | level | 540 to 1,100 files | 1,200 | met |
| ack p99, by minute | 1.5 s | 1.0 to 1.5 s, once 1.6 | 6.3 s | met over the run |
| trace by id p99: old, new, unknown | 1 s | 1.11, 1.24, 0.87 s | 3.8, 1.0, 0.9 s | **missed** |
| errors by service | 1 s | 3.23 s | 3.9 s | **missed** |
| trace search, id, word | 2 s | 3.29, 2.88, 2.61 s | 2.5, 1.5, 1.6 s | **missed** |
| the other seven everyday kinds | 2 s | 0.94 to 1.51 s | 0.8 to 3.3 s | met |

Everyday medians were 0.12 to 0.55 s, and no everyday query failed. 45 of 702 joins did, by the 60 s limit in every case seen. 230 answers called themselves stale.
The worst everyday p99 of each minute was 1.2 to 3.0 s before the faults, and then rose from 2.5 to 6.5 s.

Writing took 16.9 cores, 8.9 µs a record, or 19.8 with the network. Rows were rewritten twice and postings and cells more often, so 4.2 bytes were
uploaded for each kept. A dense record is 35 bytes. Twenty minutes do not show what merging a day's indexes costs. Query nodes peaked at 22.5 of their 26 GiB.

Each shard used 0.2 to 0.3 of its 8 cores, and on average took 250 to 280 Mbit/s and served 650 to 840. They did not limit writing. Their busiest
15 s served 1.4 to 2.2 Gbit/s, so they may have had a part in the slowest queries.

## Bottlenecks

1. **Joins take the query nodes' network.** 68 of the first 69 slow queries were joins, which read up to 1.2 GB each: the trace id of every span in
   the window, on one node, since a sieved scan is not shared. Query nodes had idle cores (about 4 of 8) while receiving up to 3.7 Gbit/s, and kinds
   that read 1 MB slowed with the rest. Turns ration the processor, and nothing rations the network. That this is the whole cause is not shown.
   Tried, and not merged: queries that have read 128 MiB share 32 MiB of reads in flight on each node. On the same store, from cold caches, two unchecked
   minutes had a worst everyday p99 of 3.9 and 2.7 s, against 4.9 and 6.5 s in the run's last two. That is too short to judge, and still a miss; more joins failed.

## Wrong guesses

- The 286 files of a service's last 15 minutes were expected to break first. Everyday kinds averaged 3 to 124 GETs, and their medians held.

## Next

- Share a sieved scan among nodes, and keep large reads from crowding out small ones. Then repeat the run, and once with `--everyday`.
- Run for over an hour. Percentiles and counts by attribute read their whole window, and only the 15-minute windows were ever full of dense data.
- The most that each size of cluster can take.
