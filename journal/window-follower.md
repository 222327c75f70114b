# The window is built by its follower, and never by a query

Figures are **(m)** measured, **(c)** computed or **(g)** guessed. Nothing here has been run at full size yet.

**The problem.** In release 0.3 building [the window](window.md) took 4.1 to 4.6 of 24 cores, idle or not, and searching it 0.8 to 1.1 (m). Beyond that it had three cliffs (m):

- The first query to want a part built it for the whole minute: up to 37 CPU-seconds.
- A query that had queued for ten seconds found the blocks of its snapshot gone, and opened 80 to 119 files in place of none.
- A full window was worse than none. Queries fetched chunks, found no room and scanned anyway, so builds rose from 250 to 2,700 a second. Nodes answered 3 or 4 queries a second, against 13 with no window.

**The design.** One task builds, a file at a time: the footer in one read, and all its parts in one more. A query takes what is there and names what is not.

| | |
|---|---|
| A query lacks up to 600,000 rows on a node | It waits. That is the follower's usual lag several times over, and about what scanning them would cost |
| It lacks more | It scans them, and the follower builds them a few files at a time |
| Queries keep asking about the newest rows | The follower also lists the last minute's flushed files every two seconds, and builds those that it lacks. That covers a cold start and a lost home |
| There is no room | Room is set aside before anything is fetched. The oldest large file gives way, and moves the *horizon*: nothing older is built again |
| A query is slow | It pins the blocks of its snapshot on its own node. They count against the budget, and give way first |

The wait is bounded by work and not by time. A timeout would fire exactly when the cores are full, and add a scan to their load.

## Which parts?

The plan was to build every promoted field of every file. Measured on twelve generated flushes of all 3,000 services, of 52,000 logs each. The build had opt-level 1 on a crowded machine, so compare times only with each other. Bytes are exact.

| a row | ns | bytes in memory |
|---|--:|--:|
| order | 110 | 12 |
| words, from bodies | 2,230 | 60 |
| a label or an attribute | 10 to 50 | 2 to 7 |
| a key of the resource | 60 to 120 | 2 to 10 |
| **all 25 frequent fields** | **980** | **88** |
| the eight that the benchmark's people filter and group by | 360 | 29 |

Dictionaries are in those bytes. They are shared, so a full minute would have less: about 50 against 16 (c).
All fields would so add half a core, and 3 GB to a window that needs 10 of its 12 (c). Real services have more keys than these. The same flushes also had some 2,000 rare keys, which no choice of "all" could include.

**So the follower builds the parts that queries have named in the last ten minutes,** for late and other rows alike. Nearly every query needs late rows, so a field is mostly named long before an exact query wants it.
A new part costs its first query a scan of the newest rows, and is then added to the blocks that are held. That is a second build of a file, which the plan did not have. It reads only the new column.

A large file gets no field whose values do not repeat and take over 4 stored bytes a row. Otherwise one grouping by a request's id would cost more memory than the words, for ten minutes.

**The index of numbers is gone.** It took 1.8 µs and 113 bytes a row (m), and served only searches such as `503` alone or `"len: 750"`. Those now scan the newest rows, as they scan all others. `"status 503"` is in the index of words.

## A named service reads only its own rows

Blocks are in order of time, so a service's rows are scattered. The footer already says where the file has them, so a block keeps the inverse of its order: 2 bytes a row. Each further test then visits only the rows that are left, if those are under a sixteenth.
For words that needs the reverse of the list of rows, and a skip after every 64 postings: about 3 bytes a row.

Microseconds for one block of 52,000 logs, with cold caches, the median of five (m, opt-level 1). The first column emulates the old way, and flatters the gain: it includes the look-up in the footer, and a comparison of the service's code that this build makes far too slow. Those are some 200 µs of it (g).

| | all rows | a service with 11% of them | with 0.35% | with 0.02% |
|---|--:|--:|--:|--:|
| `timeout` | 250 | 53 | 59 | 35 |
| `status` | 350 | 149 | 60 | 31 |
| `"status 200"` | 550 | 310 | 61 | 38 |
| `"connection refused"` | 320 | 124 | 66 | 41 |

The service with 0.35% is that of the median row. Its cost no longer depends on how common the words are.

## Not built: folding the late rows' blocks

A query probes 150 to 300 small blocks of late rows. Each took 12 to 19 µs here (m), and 5 in an optimized build ([late-rows.md](late-rows.md)). Folding them could so save a query 1.5 ms, and 100 queries a second 0.15 cores (c).
It would need each row's file, and either a merge of indexes of words or the bodies again, every second on every node. That is about as much CPU as it saves (g).

## Wrong guesses

- I took "has no dictionary" for "holds ids". But a sparse column has none either, and nor has the residual of rare keys, which a search for any field must read once a file has over 512 of them. Such a store would have scanned every search by a field. It was on main for some minutes.
- I thought that what queries name would fill the window after a cold start. They name only the two edges of the last minute, so the middle was missing at the moment when it became the old edge. Hence the listing.
- Pins were to replace the ten seconds for which blocks linger. But the next query may name the same snapshot, and a home does not know its peers' queries. So both exist, and pins protect only the asking node's blocks.
- A test's peers ran without their engine, and so without a follower. Queries then waited for it until their deadline.
