# What a write costs at full size, beside release 0.3

**The problem.** Since release 0.3, a write has gained [timelines](timelines.md), [lists](pages-from-lists.md) and [more flushes](acks-at-scale.md). Each was timed on a small store, and it was feared that together they had taken a record from 30 µs of CPU to 38.

**The result.** A record costs **a tenth more than in release 0.3:** 28.5 and 31.2 µs, against 26.2 and 27.9. The p99 of an ack fell by a quarter, to 0.93 and 0.96 s. The targets are 18 µs and 0.5 s, and both are missed.

## The runs

Commit b11a52be and release 0.3 ran in turn on a virtual machine with 32 cores (AMD EPYC), both built with frame pointers. Three nodes of all roles shared 26 cores, and took 600,000 gzipped records a second from 3,000 services for 113 s.
The host withheld at most 2 CPU-seconds of a run. Each run's final count was exact. All figures are measured.

    stratum-lab bench --binary STRATUM --preset ingest --benchmark wide --records 6M --span 10s --rate 600k \
        --warm-up 20s --duration 90s --nodes 3 --cores 26 --memory 16GiB --short-lifetimes true --settle-max 30s

| in order | CPU µs a live record | ack p50, ms | ack p99 | backlog 30 s later, files | the history: bytes a record, without ids | its CPU µs |
|---|--:|--:|--:|--:|--:|--:|
| b11a52be | 31.2 | 531 | 961 | 186 | 103.0 | 28.9 |
| release 0.3 | 27.9 | 712 | 1,312 | 118 | 85.5 | 22.7 |
| b11a52be | 28.5 | 520 | 930 | 93 | 107.1 | 22.9 |
| release 0.3 | 26.2 | 697 | 1,194 | 0 | 85.9 | 22.9 |

The history is 7.5M records of about twelve seconds, fully merged. **It takes 20 to 25% more bytes than in release 0.3.** The cause was not traced, and so short a history is no measure of a day's bytes.

In its second run, release 0.3 uploaded these bytes for each live record: data 256, ids 163, summaries 86, indexes 21 and rollups 2. It ended with 68 bytes a record in live files, and 37 in ids, replaced ones included.

## What these runs cannot show

- **There are two runs of each, and not three.** Two runs of one build differ by 6 to 9%, nearly as much as the builds do.
- **Three runs ended with merges undone,** so their CPU time is too low, and more so for b11a52be. Two minutes also hide the later merges of a day.
- **There is no profile, and no count of b11a52be's ids.** A mistake in the script that watched the runs lost both.
- Masking, muting and the separate batches of small requests came later.
