# Thirty days of catalog

Thirty days of Kestrel are about 1.4M entries and 26 billion request ids. Does anything take time in proportion to them?

**The entries are made up.** `stress fill` (the catalog crate's example) adds, for each of 30 days and both signals, 19,200 full data files
and an index in 4,096 parts. Their objects do not exist. Among them lie 300,000 real records with real indexes, and the made-up parts
leave out the 20 traces that are looked up. So a look-up has all the entries to search, but reads only what a small store would.

All are real processes against the S3 stand-in with cloud latency, on 8 cores of a machine whose 32 were at a load of 80 to 140.
Each figure is one run unless it is a range.

| with 1.4M entries | target | before | now |
|---|---|---|---|
| a trace by id from the cache, the whole HTTP call: p50 / p99 | planning under 10 ms | 309 / 1,199 ms | 2.9 / 11.1 ms |
| its log lines, by SQL | the same | 249 / 480 ms | 3.4 / 8.5 ms |
| `/api/v1/status`, p50 | | 847 ms | 0.3 ms; 0.9 ms during writes |
| a compactor under 200 records/s, merges included | | 0.15 cores | 0.09 cores |
| a new query node is ready | 15 s, 1.5 GB | 4.3 s, 761 MiB | 3.4 s, 770 MiB; 889 MiB after queries |
| no acks after kill -9 of the leader at 1,000 commits/s | 10 s | | 4.2 s |
| a leader is ready when *every* node was killed | | 13.7 s | 8.0 to 9.0 s in five starts |
| commit p50 / p99 at 1,000/s | | | 131 / 430 ms |
| the same, while the retention drops by two days | no delay | | 130 / 321 ms |

With only the 90 real entries, the two look-ups took 3.1 / 7.8 and 3.7 / 9.9 ms. So the entries add nothing that can be measured this way.
The shorter retention removed at least 42,000 data files, and their days' indexes, before a standby was first asked.

## Look-ups
A scan asked the catalog for every entry in its time range, and a look-up has none. Now the index is asked first, and covered files are
searched for only around its hits. Each entry set keeps its uncovered files a second time, and its indexes a second time by part, which
cost 9 MiB. The same code spares a count that rollups answer the walk over the files between its edges.

I had expected to keep covered and uncovered files in separate sets. But a search by time would then be two, and the uncovered are
so few that a plain list does.

## The compactor and the status
Both ran the policy over every entry. The compactor kept its CPU low only by pausing four times as long as it had planned, so first merges
waited seconds. The status did the same work on the leader's own threads, for each call.

| option | |
|---|---|
| plan only the last two days | misses history and late rows |
| follow the change feed | a second source of truth, and a reload needs a case of its own |
| **a fingerprint of each day's entries, kept by the file index** | chosen: a day is planned again when its fingerprint changes or it ends |

The first count in a process still looks at everything, and took 0.3 to 0.7 s. Late rows in all thirty days would bring the old cost back.

## A leader with no standby
About 3 s go to waiting out the lease, and 1.4 s to opening the ledger. Reading it took 4 to 8 s more. I guessed that reading the ledger and
filling the file index take equally long, and would overlap on two tasks. Alternating starts took 12.4 and 9.1 s with one task, and 9.6 and
8.9 s with two; another with two, after heavy writing, took 11.2 s. That is noise, so it was taken out again. It is in the commit "Read the
ledger in a task of its own, and give request ids' filters a share of memory".

A profile put about half of the time in SlateDB's iterators, which one task cannot make quicker. Now the range
is cut where large tables start, and four pieces are read at once. Five starts of each, alternately, on all 32 cores at a load of 40 to 70:

| | until ready | of which opening and reading | peak memory |
|---|---|---|---|
| one scan | 11.5, 10.6, 11.6, 11.7, 10.6 s | 6.8 to 8.1 s | 862 to 923 MiB |
| **in pieces** | **8.7, 9.0, 8.3, 8.0, 8.5 s** | 4.3 to 5.0 s | 873 to 919 MiB |

It needs spare cores. A standby still takes over in half the time, so run two nodes with the catalog role.

## Request ids
They have since left the ledger ([retries.md](retries.md)).
Ids were written straight into the ledger, in order (commit "Add a program that bulk-loads request ids"), in a store with no made-up files.
They take 52 bytes each. Then came 1,000 commits/s of ten ids each, a tenth of the ids late by up to the whole span of those stored.

With **510M ids**, which are 27 GB and 14 hours, on a leader with `--memory 8GiB` that opened them in 1.5 s. The aim was a p99 under 600 ms.

| one after another | commit p50 / p99 | reads from the bucket | cores | memory |
|---|---|---|---|---|
| the first 10 s | 126 / 295 ms | 148 GET/s, 89 MB/s | 1.6 | 1,030 MiB |
| 60 s | 125 / 346 ms | 55 GET/s, 39 MB/s | 2.3 | 1,253 MiB |
| 120 s | 127 / 436 ms | 42 GET/s, 2.8 MB/s | 0.59 | 1,360 MiB |
| 300 s | 138 / 422 ms | 45 GET/s, 2.5 MB/s | 0.53 | 1,645 MiB |

In the first two rows the ledger also wrote 20 to 41 MB/s, merging tables. Each commit adds a made-up entry, 490,000 in all, which nothing merges away.

An earlier run, with 320M ids, found a problem. A late id needs its table's filter. The leader kept 256 MiB of those, five hours' worth.

| the leader keeps | commit p50 / p99 | reads from the bucket | cores | memory |
|---|---|---|---|---|
| 256 MiB, as it did; 30 s | 149 / 389 ms | 307 GET/s, **163 MB/s** | 1.06 | 449 MiB |
| all that it needs, its first 10 s | 128 / 492 ms | 83 GET/s, 41 MB/s | 0.52 | 682 MiB |
| the next 60 s | 126 / 439 ms | 28 GET/s, 2 MB/s | 0.48 | 810 MiB |

The waits hid the problem, because loopback is free: 163 MB/s is most of a 1.5 Gbit/s link. The cache now follows `--memory`: an eighth of
it, or about two thirds on a node that has only the catalog role. A leader opened this ledger in 3.3 to 5.4 s, the lease included.

**Projected to 30 days,** by arithmetic: 26 billion ids are 1.3 TB, $31 a month at S3's list price. What a commit costs depends on how
late requests are, not on how many ids there are: a day of lateness needs about 1.6 GB of filters and indexes. If a tenth of all requests
were spread over the whole 30 days, they would need 48 GB, or else read about 900 MB/s. That would not hold.

## Not measured
- Merging the ids' largest runs. The bulk load moved tables and never rewrote them, so its runs do not overlap as a real ledger's do, and a
  late id met fewer filters than it would. At 1.3 TB the ledger's manifest would also name 40,000 tables (computed).
- The collector's listing of 1.4M real objects, which is 1,400 requests a sweep (computed).
- A query with neither an id nor a time range still walks every data entry of its signal, as a look-up did.
