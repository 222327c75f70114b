# Sharing a scan among nodes

**The problem.** A regex over two weeks is 53 CPU-seconds and 4 GB of reads, and one node did it all while the others idled.
But everyday queries take milliseconds of CPU and must not pay for a hop, and any node may die or pause at any moment.

## What was chosen

Our leaf already filters, projects and does the first half of a `GROUP BY`, so nothing but the leaf has to travel.

- **The asking node prunes; peers only read.** A task names files, row groups and rows. Files never change, so a peer needs no
  snapshot and no word with the leader. At first it planned the same SQL again, which needed no codec for expressions. It now
  gets the request as it is: see [scan-request.md](scan-request.md).
- **The first 16 MiB are read at home, and only the rest is shared.** Nothing is estimated, and nothing waits for a decision. What
  pruning, rollups and cached states spare is never counted. States that peers send are cached too, so a refresh asks nobody.
- **Morsels of 16 row groups are hashed to nodes, and a node has 8 tasks a core at most.** One that runs out takes from the longest queue.
- **A late task is taken back, not raced.** Then a morsel is in one place at a time, and counting it twice cannot be written. The price
  is the late peer's work, and that its reads go uncounted. It happens only once the asking node is idle, and after 750 ms at least.
- **A reply is whole or nothing**, up to 8 MiB. A scan that yields more goes back to one node.
- **A peer whose cores are queued for refuses**, before it plans. Its remote tasks rank behind its own small queries.
- **Newest-first scans are shared wave by wave**, and each reply tells its best times, which rule out more for the next.

Not shared: id look-ups, Jaeger's calls, rows with no filter beyond time, service and level, and everything above the leaf. So a join or a
`GROUP BY` that yields millions of rows is [shuffled](shuffles.md) instead. A join's large side is shared since [query-priority.md](query-priority.md).

## Against datafusion-distributed 4.0

Commit c06860e, "Fan out by datafusion-distributed, to measure it", has both in one binary. The library got its best case: the same leaf and
hashing, no shuffle, no metrics, no compression, no TLS, and none of the retrying that it would need.

All runs are on 200M records over 14 days, with the S3 stand-in at its usual latency and one pinned core for each node. Other work
ran on the machine, at a lower priority; the same scan's CPU time varied by 25%.

| | one node | ours | the library |
|---|---:|---:|---:|
| a tiny group-by, forced out to 4 nodes, data cached: p50 in two runs | 3.7, 3.6 ms | 5.3, 5.3 | 8.7, 7.4 |
| its CPU on all nodes | 3.4 ms | 7.4, 7.4 | 14.5, 13.6 |
| a substring in 15 minutes of every service | 288, 265 ms | 86, 134 | 150, 113 |
| the same in a day | 1,099, 1,097 ms | 326, 303 | 401, 458 |
| the scan below, no cache, 2 nodes | 53.4, 60.2 s | 27.1 | |
| 4 nodes | | 13.2, 14.6, 14.8 | 14.5, 14.8, 17.3 |
| 8 nodes | | 6.5, 6.6, 7.1, 7.1, 7.3, 8.1 | 7.8, 8.4, 8.8, 9.2, 9.3, 10.2 |
| **8 nodes' median, against the faster run on one** | | **7.5 times** | 5.9 times |
| an earlier build: 4 nodes | 52.7 s | 13.1, 14.7, 15.9 | 12.9, 13.4, 14.1 |
| an earlier build: 8 nodes | | 6.7, 7.3, 8.3 | 7.5, 7.7, 8.5 |
| one of 8 runs a quarter of the time | | 9.5, 11.0 s | no answer in 40 s |
| one of 8 is killed after 2 s | | 8.4, 9.2 s | an error |
| one of 8 is paused after 2 s | | 8.1, 11.9 s | no answer in 20 s |
| lines, without tests and hooks | | 780 | 255 |
| new crates; time to compile the five largest, on the busy machine | | none | 10; 67 s |
| the binary | | 198 MB | 209 MB |

    SELECT service, count(*) FROM logs
    WHERE regexp_like(body, '(?i)(refused|throttled|timeout|slow).*[0-9]{3,}') OR regexp_like(body, '[a-z]+_[0-9a-f]*7e [a-z]+')
    GROUP BY 1 ORDER BY 2 DESC, 1

On healthy nodes the two are close. The library fixes each node's share while planning, so the scan lasts as long as the unluckiest
share: in the slowest run the nodes used from 6.1 to 10.0 CPU-seconds. It must also decide before any file is opened. It is a third
of the code only because it lacks TLS, counted reads, refusals and retries; the prototype's retries alone were 130 lines, and redo a
node's whole share. It came back later for what we lack, its [shuffles](shuffles.md).

## A busy cluster

Four nodes of two cores, no cache. Users ask random nodes for a substring's counts over a day, without pause; three more ask for a
service's newest lines. Three runs of each, alternately, of 10 and 22 s.

| | sharing off | on |
|---|---|---|
| 2 users: scans a second | 2.0, 1.7, 1.2 | 3.8, 2.9, 2.9 |
| 24 users: scans a second | 3.6, 3.6, 3.0 | 4.5, 3.9, 4.0 |
| 24 users: CPU-seconds a scan | 1.47, 1.55, 1.63 | 1.39, 1.49, 1.54 |
| 24 users: p50 and p95, s | 4.4, 4.5, 5.7 and 14, 26, 20 | 4.4, 5.2, 5.0 and 11, 13, 14 |
| newest lines beside 2 users: p50, ms | 96, 101, 104 | 128, 123, 119 |
| newest lines beside 24 users: p50, ms | 139, 147, 139 | 146, 143, 149 |

Seven in ten tasks were refused as busy. The rest evened out the nodes. The cost is in the fifth row: when scans use every node,
no small query finds an idle one. An earlier, noisier pair of runs had one with no gain at 24 users (2.4 and 2.5 a second).

## What went wrong

- Tasks first shared the catalog's connections. A connection runs on the threads that opened it, so a commit could have waited
  behind a scan. That was found by reading, not by a test.
- The test of a panicking peer failed on a loaded machine with the right answer: printing the backtrace took over 750 ms, so the task was
  taken back before the panic was seen. Taking back could as well have hidden a hang, so now only the test of a paused peer allows it.
- The 16 MiB and the 8 tasks were reasoned, not searched for.

## The code that lost

- datafusion-distributed: c06860e, which 04c801e, "Remove datafusion-distributed, which lost" undoes.
- Ballista, and the library with retries: `spikes/engine` in 8ffcbfd.
- Tasks on the catalog's connections: f39aead, "Share large scans among the query nodes".
