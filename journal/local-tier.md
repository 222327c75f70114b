# A local tier, filled as objects are written

The tier has since been [removed](homes.md). Release 0.3 has its code.

**The problem.** An incident's queries read the newest objects, and merges replace those every few seconds. A cache that is filled on demand is cold for each of them, on each node.
On the main benchmark only 35% of ranges came from caches, and a count of one term made 59 GETs for 12 MB. To hide one round, every node opened every new file, which would be 75,000 GETs a second for 30 nodes behind 500 ingesters (computed).

**The roofline.** A peer's page cache is a millisecond away, and a round of GETs 70 to 100. Each object need leave the bucket once: about 200 bytes a record, counting its flush and its merges, or 60 MB/s for each of six nodes at the true rate (computed).

## Choices

Only the last was built both ways.

| | chosen | instead of | because |
|---|---|---|---|
| who has what | every node works it out from the catalog and the members | homes publish lists | no protocol, and nothing is stale when an object is newest. A wrong guess costs one call |
| copies | one | two | the bucket is the second, 20 ms later |
| on disk | a file with no name for each object | foyer's blocks | a replaced object frees its room at once, often before the kernel has written it |
| a call | all the reads that have queued for one home | one for each range | a call costs about what a GET does, at both ends |
| checking | by the reader, with the extent's checksum | by the home | it covers the fetch, the disk and the network at once |
| scans | send their morsels to the file's home, and beyond 256 MB read no peer | read from peers | that would take a peer's processor at a small query's priority |
| parts of an index or a summary | kept only if all of them would fit | the newest that fit | a query wants any one of 4,096 |
| **what is kept** | **data and derived objects, each assured half** | derived objects only | below |

## Measured

On a machine that was shared with compilers, once each. **The benchmark's waits there say nothing, so only its counts are given.** A fifth of the services, on two nodes.

| six people, before the window | ranges from caches | GETs, MB a query: one term | one service | rows | an id | all GETs/s, MB/s |
|---|--:|--:|--:|--:|--:|--:|
| no tier (3dbc815f), `--cache-size 4GiB` | 35% | 59, 11.7 | 39, 4.2 | 634, 43.6 | 90, 13.1 | 1,373, 145 |
| with it, and with eager hedging, `6GiB` | 73% | 23, 1.0 | 20, 0.8 | 576, 18.6 | 91, 1.8 | 1,091, 204 |

The second row's GETs include up to 58% of repeats. What is left is the month, which no tier holds.

| four people and four dashboards, with the window | ranges from caches | MB a query: one term | last minute | a panel | all GETs/s, MB/s |
|---|--:|--:|--:|--:|--:|
| derived objects only (d0bfb808) | 5% | 5.2 | 93 | 1.8 | 240, 111 |
| **data too** | 78% | 1.8 | 43 | 1.0 | 234, 154 |

Both of those runs were starved of processor, and have only four or five queries of each of people's classes. Nearly all ranges are of data files, and the window reads part of each anyway.

Waits were measured on a small cluster instead: three query nodes, S3's latency, and a count of ten files that had just been written, 15 times.

| | p50 ms | slowest | GETs | a home paused just before: three tries | killed |
|---|--:|--:|--:|--:|--:|
| no tier | 101 | 167 | 8.5 | 75, 104, 82 | 49 |
| with it | 42 | 100 | 0 | 159, 121, 101 | 83 |

With the tier, what is left is the read of the lease. A paused home costs 20 ms in each round, until a call to it is 60 ms overdue.

## What it costs

- It fills while nobody asks. The bucket sent 40 to 60 MB/s more, at 314,000 records a second.
- The threads for all transfers took 32 s of CPU in one whole run, against 150 s for queries and the window. The tier's own part of that was not measured.
- The cache of ranges has a third of the disk that it had, so a repeated scan of old data finds less there.
- Without a tier, as with a small `--cache-size`, a node now opens ahead only its own share of new files. The others cost a query one more round.
- It makes no copy that would leave the disk under 2 GiB free, since a default that fills a small disk unasked would not be safe.

## Not done

- A GET's own processor time is as it was: a copy from the client's chunks, another into the cache, and a task for each. The tier only makes fewer of them.
- A read by a peer of an object that is still on its way goes to the bucket. Only the home's own reads wait for it.
- It has not been run on a disk slower than the page cache, or timed at full size with nodes killed.
