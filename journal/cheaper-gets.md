# Cheaper GETs and footers

Figures are **(m)** measured, **(c)** computed or **(g)** guessed. The measured ones come from a virtual Xeon at 2.8 GHz with three times more work than cores, so they are high, and only their ratios can be trusted.

**The problem.** [At full size](time-after-homes.md), moving bytes took 6.0 of 24 cores, for 12,800 GETs and 2.1 GB a second, and footers took 3.0. The target for all but scans is 12.

## A GET

A program read ranges through `Store::read` from `stratum-lab s3`, at its usual latency and without TLS. It had two threads for transfers, as a node of four cores has, and 32 to 240 reads under way. The builds ran in turn, three times each.

| CPU µs for a read (m) | before | directly | the roofline (g) |
|---|--:|--:|--:|
| 4 kB | 269 to 308 | **127 to 163** | 25: a write, a read and a share of a poll |
| 500 kB in 8 extents, hedged eagerly | 1,150 to 1,226 | **788 to 862** | 150 |
| 2 MB in 8 extents | 2,128 to 2,344 | **1,738 to 1,895** | 400: one copy out of the kernel, and a checksum by AVX2 |

So a request costs half, and a megabyte 0.8 ms in place of 1.0 (c). That should save about 2 of the 6 cores (g). **Both are still four to five times their rooflines.**

**The profile of a small GET was flat.** No function of the client had 1%, and the allocator had 13%. A request passed through `object_store`, four of our own layers, `reqwest`, `tower` and `hyper`, whose task for the connection it woke. Its URL was parsed three times, and its signing key derived anew. So there was nothing to tune.

| | |
|---|---|
| Our own transport under `object_store` | Not built. It would serve all three providers, but keeps the signing, the URLs and the layers |
| `hyper`'s connections in our own pool | Not built. It keeps a task, two channels and a buffer of up to 400 kB for each connection |
| A presigned URL for each object | Not built. A search for traces reads a thousand objects once each |
| **Write and read the usual GET ourselves** (`store/src/direct/`) | Chosen. It judges only a sound 206 and a request to slow down. Anything else is sent again by the general client, so errors keep their one meaning |

It costs about 600 lines, and a second way to send a GET. GCS, Azure, proxies and unsigned requests get none of the gain. A test compares its signature with the general client's, but **no bucket that checks signatures has seen it.** One that refused it would cost each node a round of repeated GETs a minute, and no answer.

A second reader found three faults in it, none of which gives wrong bytes. A connection that hung was never left to the general client, and a bucket that hung up on every direct request got each GET twice. Both are mended, the first without a test.
The third stays: a SlowDown whose body comes after its head costs one more request, from which the general client learns of it. **This second client should stay only if it is seen to gain at full size.**

**What is left (m).** Of a small GET, a third is the kernel, and half of that is waking threads, which a full node does less. Of a large one, the checksum is 25%, our copy 20% and the kernel's 16%.
The checksum is built for SSE2. `twox-hash` chooses AVX2 at run time, and should save a tenth (g). Reading a large extent straight into its buffer should save about as much (g). Neither was built.

**Hedges that lose** are now read to their end up to 1 MB, in place of 128 kB. On real machines each node had opened 330 connections a second. Without TLS this gained nothing: 706 to 856 µs before, and 788 to 862 after (m). With TLS a handshake should cost more than the bytes (g). `stratum_store_connections_total` shows the rate.

## Footers

A row group's lists now stay in the decompressed footer, and a chunk is found by counting varints. That leaves 2 allocations of 13 (c).

| µs for a footer of 180 row groups and 64 kB, the best of 1,000 or more on one thread (m) | before | each chunk sought alone | **in one pass** |
|---|--:|--:|--:|
| decode and drop | 218 | 157 | **162** |
| and then the extents of 3 columns in each row group, three times | 442 | 324 | **457** |
| the same for all columns, as a page of rows does | 1,505 | 2,336 | **1,106** |
| kB in the cache | 184 | 152 | **152** |

The second row is within the machine's noise, since a footer of 336 row groups took 835, 652 and 634. One thread does not show what it costs to free on one thread what another allocated, which was most of the allocator's time at full size.
**A wrong guess:** that seeking each chunk by itself would be cheap enough. For whole rows it was slower than what it replaced.

**A scan opens no further ahead than it reads** (`scan/src/open_ahead.rs`). It planned up to 18,000 morsels and opened 1,024 files ahead of those. Now it plans 384, and opens 1 MB of stored footers, or twice as much whenever its reader has waited.
The limit is in bytes so that 400 small files still open in one round. Waves and look-ups have no such limit. The queue for homes keeps 256 morsels, since with fewer a node would run out of its own and take another's, and decode that footer again.

## The listing for a status

An admin's first request for a node's status lists the bucket, for `bucket_bytes`. At full size that took 0.7 cores on six nodes (m). Release 0.3 documents the field, so it stays.
Beyond 20,000 objects the listing now pauses half a second for each thousand. It does the same work at about an eighth of the rate (c), and a million objects take nine minutes.

## What the caches miss

I had guessed that scans push out what everyday queries need. So one run of `stratum-past` logged every GET and every decoded footer: all services, the whole month, three new nodes with caches of 512 MiB, 30 people, 10 dashboards and 35 s.
It was barely optimized and starved, so it answered only some 150 queries, and none became large. **It says little of a node that has run for an hour, and nothing of scans.**

| (m) | GETs | MB | of which wanted | the same range again, on the same node |
|---|--:|--:|--:|--:|
| rows of data files, for queries | 13,393 | 2,271 | 69% | 0.6% |
| data files otherwise: the window, and footers | 35,858 | 5,976 | 59% | 11% |
| blocks of summaries | 3,029 | 419 | 94% | 4% |
| footers of summaries, and headers of segments | 2,622 | 73 | 100% | 9% |
| probes and footers of indexes | 4,020 | 165 | 100% | 0.2% |

- **Nearly every miss was a first read,** so no policy would have saved it, and the caches were left as they are.
- **A count's first round is the footers of summaries, and no cache can hold those.** A month is 287,000 parts, whose footers take 4.9 GB as they are stored (c). Only a layout that finds a term's block without the footer, as the index has, would save that round.
- **The largest reader was not a query.** Reads of over 128 kB that bypass the cache, which must be mostly the window's, fetched 4.3 GB for 1.9 GB of chunks. Laying the window's columns side by side in a flushed file would save the rest.
- 1,476 of 8,210 data footers were decoded a second time on the same node.

With short queues a scan no longer declares all that it will read at its start. So more of it enters the cache of ranges than before, where it meets S3-FIFO's small queue and the limit on the disk's turnover. That was not measured.
