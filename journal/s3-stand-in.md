# The S3 stand-in

**Problem.** Every latency that we publish is measured against this process, and every fault test trusts it. It shares the
machine with the cluster, so it must hold 20,000 GET/s on little CPU, and it must not be kinder than S3.

## Choices
These were reasoned, not measured.

| question | options | chosen, and why |
|---|---|---|
| Where faults live | inside the S3 operations; in an HTTP layer around `s3s` | The layer. It can close a connection at any point, and it counts requests that are never served. |
| When a request takes effect | before its delay; after; halfway | Halfway. A write is then visible before its reply, and a read can be out of date on arrival. Applying at the end hides both races. |
| A write whose client hangs up | cancel it; apply it | Apply it, even after a long hang. Late writes are what fencing and the commit floor exist for. |
| ETag | MD5; a counter; xxh3 of the bytes | xxh3. A counter is cheaper, but hides a bug that S3 shows: rewriting the same bytes keeps the tag, so `If-Match` still passes. |
| Signatures | check; skip | Skip. Checking hashes every signed body and refuses the wrong clocks that fault tests set. **So a signing bug would not show here.** |
| What a "prefix" is, for SlowDown | the key's whole folder; a fixed depth | One folder below the family (`data/3f/`). S3 does not say where it splits, and whole folders would reward depth that earns nothing there. |

## Measured
One run each, 10 s, `object_store` 0.14 as the client, 16 KiB ranges, 4 server threads, on 32 shared cores at a load of 2 to 7.
The aim is p50 30 ms and p99 150 ms.

| objects | in flight | GET/s | p50 ms | p99 ms | server CPU a GET |
|---|---|---|---|---|---|
| memory | 50 | 1,251 | 31.8 | 157 | 190 µs |
| memory | 900 | 22,274 | 32.0 | 156 | 71 µs |
| memory | 2,000 | 48,238 | 32.8 | 158 | 52 µs |
| disk, every read through `block_in_place` | 900 | 19,301 | 39.0 | 163 | 191 µs |
| disk, reads up to 1 MiB in place | 900 | 21,695 | 33.2 | 156 | 85 µs |
| memory, `--fast` | 64 | 90,907 | 0.6 | 2.3 | 35 µs |

My wrong guess was that every disk read should leave the async thread. That missed the target and added 6 ms to the median;
that version is in d0be4d2, "Add the S3 stand-in, with cloud latency, faults and counters". The files were in the page cache both times:
on a cold, slow disk, reading in place will stall other requests.

A 4 MB range took 77 ms at the median (computed: 30 + 44). Taking in 512 MiB cost 0.7 to 2.9 CPU-seconds in memory and 3.5 to 5.4 on disk.
A million one-byte objects took 509 MB. Listing them all cost the server 0.84 CPU-seconds, and listing their 256 folders took 1.2 ms.

## Over several machines
One machine of 1.5 Gbit/s cannot be the bucket at Kestrel's rate. These were reasoned, not measured.

| question | options | chosen, and why |
|---|---|---|
| Who picks the shard | the server; redirects; one proxy; a router beside each server | The last. The server must need nothing that S3 lacks, a redirect is a second round trip and sends a PUT's body twice, and one proxy is the same limit again. |
| By what | the key's hash; its prefix | The prefix. By key, eight shards would each allow a prefix its 5,500 GET/s, and be eight times kinder than S3. |
| Listings and bulk deletes | split by key; ask every shard | Ask every shard, unless one holds the whole prefix. They are rare, but each then counts once a shard and waits for the slowest. |
| Load from several machines | processes that share a seed and a start time; senders that take orders | Senders. The oracle must know when each request was sent and acked on the asker's clock, and clocks that differ by 20 ms would call right answers wrong. A sender reports only durations. |

## Unlike S3
Every bucket exists. Racing conditional PUTs get 412, never 409. Only GET and HEAD have a rate limit. Files are not synced. A copy works only within a shard.

## The code that lost

Every read of the disk off the async thread: d0be4d2. The other options were never built.
