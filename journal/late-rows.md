# Late rows: apart at the flush, and on every node

**The problem.** Nine queries in ten have round bounds, and end before the rows that have no summary ([newest-minutes.md](newest-minutes.md)). Yet a rounded count opened 200 files and read 117 MB
([true-rate.md](true-rate.md)). One record in 200 is up to an hour late. A flushed file is sorted by service, so every one of its row groups had a few such rows, and every query about the last hour needed them all.
With [the window](window.md) on, each query so waited for the whole build of the newest file.

**Roofline** (computed, at 1.9M records a second). 10,000 late rows come each second. About 60,000 are in flushed files and 250,000 in the small files of first merges, some 300 files in all. Selecting from blocks costs about
5 µs a file, so 1.5 ms a query. A file is committed every 27 ms, so a query that sees everything acknowledged must wait for one GET. It can do so beside its other reads.

## Where do they lie?

| option | |
|---|---|
| A file of their own | Twice the PUTs and entries, and two files in one commit. Not built |
| A copy, in an extent that only the window reads | No reader, merge or id is touched, and it needs no feature level. But a regex, or any request that blocks cannot answer, would still read every row group. Not built |
| In the commit, so that no GET is needed | 40 kB an entry, through the leader and the change feed. Not built |
| **The last row groups of the file** | **Chosen.** Footers already rule out row groups by their times, so every reader gains |

The order of services starts again at those row groups, which the last release would misread, so they wait for feature level 1. The writer numbers services when it finishes, and knows such row groups by their order starting again.
So code that writes a flushed file again, a row group at a time, needs to know nothing of them. Merges take each row group as a sorted run anyway: a test shows that their outputs are the same bytes as before.

The entry has their extent, which ends where the footer starts, and the times of all the other rows. So a query can tell unread that it needs only these, and gets them with the footer in one GET.
In a recorded file of 39,700 logs and 3.8 MB they are 258 rows and 39 kB. A record takes 70.4 bytes in place of 70.2, until it is merged.

**What is late?** A share of the file's own times would split every file of a backfill in two, for nothing. So it goes by the ingester's clock: 8 s, which is more than exporters batch for, or 3 s where that no more than doubles the late rows.
A wrong clock costs only time.

## Who holds them?

| | each query | each node |
|---|---|---|
| Homes, as for other rows | five calls, and the slowest node's queue | a sixth of the files |
| **Every node that is asked** | no call | 37 small GETs and footers a second |

The second was chosen, for the tail: a rounded query then depends on no other node for its newest rows. Both are in the code. Above 600,000 late rows, as when many senders lag, they go to homes instead.
The large merged files of a backlog go to homes too, and are built only once queries keep asking for them. Neither of those cases has been timed.

## What it gained

It was not timed alone. With the window off, at a fifth of the services, the median count of a word in all services read 256 row groups from a store that was recorded before, and 58 from one recorded after.
A count without a word read 119 and 32. Those are single runs, whose servers differed in other ways too. With the window on, the median count in one service takes 2 to 5 CPU-ms in all.
[window.md](window.md#what-the-second-version-gained) has the waits.

## Wrong guess

I took every small merged file for one of late rows. But some of a first merge's ranges of services are small too. Every node built those, and they counted towards the 600,000. Now only files that start over a minute ago are built ahead.
That was found by reading, and its effect was not measured.
