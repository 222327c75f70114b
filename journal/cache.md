# Reading the bucket, and the cache

## The problem
A query reads hundreds to thousands of column chunks, of 50 bytes to 500 KB, and 200 people ask for the same ones at once.
A GET takes 30 ms, 150 ms at p99, and now and then never ends. A hit must cost next to nothing, and no disk may change an answer.

## Choices
These were reasoned, not built both ways.

| | chosen | instead of | because |
|---|---|---|---|
| unit | the extent, keyed with its checksum | aligned blocks | an extent verifies itself, and a small cache holds only the columns that people read |
| sharing | our own table of GETs in flight | foyer's `get_or_fetch` | one GET brings many keys, and sharing must work with the cache off |
| a shared GET | a task that its readers own together | a future that they poll | a reader who pauses would hold a socket and run out the deadline |
| neighbours | joined across 256 KiB, up to 4 MiB, then copied apart | slices of the joined buffer | a 50-byte slice would keep 4 MiB alive |
| retries | our own; the client's are off | the client's | every attempt is counted, and a body that breaks or stalls is retried too |
| deadline | 750 ms of silence, doubling | a limit on the whole request | a slow link still makes progress; a hung GET does not |
| verifying | on arrival from the bucket or the disk | on every hit | memory holds only the buffer that was verified |
| disk | files unlinked as soon as they are open | recovery after a restart | nothing old to trust, nothing left by `kill -9`, nothing to scan at start |

The last has a price: a restarted node starts cold, and `du` does not show the space, though `df` does.

## Measured
Against `stratum-lab s3` at its default latency and errors, on four threads of a busy machine. The first row three times, the others once.

| | |
|---|---|
| 20,000 reads of 4 KiB at once, 1,024 in flight | 1.3 to 1.6 s, 160 µs of CPU each, 20 to 28 retries |
| a hit in memory, 50 B or 20 KB, ten to a call | 0.3 µs |
| a hit on disk (in the page cache), 20 KB | 50 µs, and 170 µs of CPU |
| PUT and GET of 64 MiB | 0.8 s and 0.5 s |
| opening a 10 GiB cache | 20 ms |
| checking a bucket's conditional PUTs | 0.46 s |

The guess that a disk hit is cheap was wrong: it costs as much CPU as a GET. It saves the wait and the request, not cores.
foyer also pads each entry on disk to 4 KiB, so tiny extents use the disk poorly.

## What failed
- foyer's single-file device prints to stdout. The disk figures above were taken with it; the cache now uses a folder of at most 256 blocks.
- `HybridCache::get` puts what it loads into memory before we can verify it, so the cache asks foyer's disk store directly.
- A range that starts past the end of a truncated object looks like any passing error. After the last retry, a HEAD tells the two apart.

## The code that lost

- foyer's single-file device: 75241ff, "Add the store: deadlines, retries, joined and shared reads, and the cache".
- Nothing else in the table of choices was built, and the use of `HybridCache::get` was never committed.
