# Where the sizing figures come from

[docs/sizing.md](../docs/sizing.md) has today's figures. This file has the runs behind its bill, and then the tables that the page gave for earlier builds. Those had regular records of 212 bytes.

## Requests in release 0.2

`stratum-lab acks` on 3465b9e8, once each, without queries. The machine's load average was about 100, which may have delayed merges and made batches larger. Both runs ended before any replaced file was deleted.

| dollars a month | `--duration 3m` | `--rate 164k --requests 160 --nodes 3 --duration 60s` |
|---|--:|--:|
| PUTs of data | 135 | 196 |
| PUTs of indexes, rollups and summaries | 9 | 28 |
| PUTs of ids | 5 | 43 |
| PUTs of the catalog and the cluster | 135 | 129 |
| other PUTs, which are matched by as many deletions, and lists | 98 | 93 |
| GETs and HEADs | 65 | 113 |
| in all | 447 | 602 |

Requests were not priced in [the runs at the full rate](real-machines.md), so that column of the bill is still the projection below. It predates the registrars and the local tier, and is probably too low.
In those runs the writers uploaded 509 MB/s, of which 122 stayed. That gives the 2.1 kbit for each record, and the 200 kB of replaced files for each record a second.

## Three sizes, on earlier builds

On virtual machines of 8 cores and 32 GiB, against an S3 stand-in, once each. Such machines differ in speed by up to a factor of two.
[full-rate.md](full-rate.md) and [small-files.md](small-files.md) have the runs.

| | 100 GB a day | 3 TB a day | 35 TB a day |
|---|---|---|---|
| records a second | 5,500 | 164,000 | 1,900,000 |
| run for, and commit | 3 minutes, 851ac22 | 3 minutes, 851ac22 | 20 minutes, 5f1c804 |
| machines | 2 nodes on 2 cores | 2 nodes on 6 cores | 4 that write and 4 that query, 8 cores each |
| engineers asking | 20 | 50 | 200 |
| cores used | 0.2 | 1.9 | 16 to write and 12 to query, network included |
| ack p99 | 0.9 s | 0.9 s | 1.2 s |
| worst everyday p99 | 0.4 s | 0.5 s | 1.3 s |
| PUTs a second, without the catalog's | 19 | 24 | 66 |
| GETs a second: for answers; for the rest | 23; 36 | 102; 53 | 2,450; 340 |

## The month that was projected from those

Computed from the above for 30 days of retention, with the engineers at work two hours a day. Machines are not in the bill.

| | 100 GB a day | 3 TB a day | 35 TB a day |
|---|---|---|---|
| machines, one of which may be lost | 2 of 2 cores | 3 of 4 cores | 10 of 8 cores to write; 4 or more to query |
| data, stored: a few services to 3,000 | 0.7 to 0.9 TB | 22 to 27 TB | 256 to 315 TB |
| ids, stored | 0.02 TB | 0.5 TB | 6 TB |
| storage | $20 | $520 to $640 | $6,030 to $7,380 |
| PUTs | $480 | $730 | $1,250 |
| GETs | $50 | $80 | $620 |
| **S3 in all** | **$550** | **$1,330 to $1,450** | **$7,900 to $9,250** |

Without queries, the requests of the first column were measured at $430.
A small store pays mostly for PUTs, which follow time and not volume. Both the budget of flushes and the longest wait follow
`--flush-interval`: doubling it about halves those PUTs, and slows acks under load. [acks.md](acks.md) has bills and acks by load.

## Fourteen days at 35 TB a day, projected

From indexes and rollups built at that density over a slice of their keys ([index-at-scale.md](index-at-scale.md)). No store of that size was run.

| | |
|---|---|
| a trace by id, and errors by service over 24 hours, with 200 engineers | p99 0.6 s each. A search that finds 20 traces: up to 2.5 s |
| GETs to the index | at most 60 for a trace, 120 for an id in logs, and 1,100 for a search that finds 20 traces. They grow with the retention. A part that is [read without its footer](index-probes.md) takes one in place of two |
| the same for 200 engineers | 4,400 a second over 64 prefixes, 140 MB/s and 1.6 cores; $6 an hour |
| merging a day's indexes | 2 cores and 64 MB/s each way, of which a 20-minute run shows half |
| memory of a query node for the index | 0.6 GB. It uses more if it has more |

## A month of merging at 35 TB a day, simulated

The real merge policy was given six hours of 1.5M logs a second from 3,000 services, with 1% of rows up to six hours late, on four compactors of 8 cores and 8 GiB
([compaction.md](compaction.md)). No pool of files is longer than that, so the month is computed from it, with spans in proportion.

| | six hours of logs | a month of logs and spans |
|---|--:|--:|
| data files, once settled | 5,900 | 900,000 |
| times that a row is rewritten | 3.6 | 3.6 |
| cores for that, at 2 µs a row | 11 | 14 |
| cores for summaries, at 2 µs a row | 3 | 4 |
| PUTs of merged data files, a second | 17 | 22 |
| files that may hold a quiet service | 15 | 60 a day, for each signal |
| seconds from a first merge to its summary, in 9 cases of 10 | 29 | |

Both costs for a row are assumed. Later merges copy a busy service's row groups, which is far cheaper, and summaries of thousands of services have cost more.
