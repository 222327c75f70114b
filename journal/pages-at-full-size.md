# What the slowest pages do at full size

**The problem.** Pages of rows and every service's p95 set the main number, and [their code](pages-from-lists.md) was written against small stores. This is the first look at their single steps with all 3,000 services and the month.

**The result.** Three small causes were removed, and none of their gains was measured. The larger causes are listed below, and remain.

Figures are **(m)** measured, **(c)** computed or **(g)** guessed. They are of commit b11a52be, in two runs of `stratum-past` on three nodes, with 67 and 45 pages. A third run, with 120 services, searched text.
The machine had a load of 70 on 32 cores, and was short of memory. So times mean nothing, CPU time is perhaps double, and `rounds` also counts GETs that were only sent late.
The lead-in was ten seconds, so rounded ranges ended in the month's last hour, and the window often lacked its files. That makes pages which end now dearer than in the main benchmark.

    STRATUM_LOG=warn,stratum_scan::step_log=debug    # each step, with the CPU time, rounds and GETs so far

## Pages

| the cause | seen (m) | what was done |
|---|---|---|
| **An attribute's name has postings in every service.** A page of `status_code:500` asks the index beside the lists, in case a service hides the value | 8 of 28 look-ups had 5,000 to 98,000 hits. The largest took 80 to 100 CPU-ms. Opening a file then took 2.4 ms in place of 1.2, probably since its services' postings go with it | For a page, a name or a resource's value with over 4,096 hits is taken to be anywhere |
| **The same, in one named service,** when another test has a pod | 98,349 hits and 129 blocks, for a search that could learn only about the pod | Only the tests that seek an id are looked up |
| **A round for Bloom filters, after the lists have placed the word.** A quiet service's row group reaches back into times that were not decoded, and so passed for unknown | 2 of 11 pages of all services had a round between opening and reading. One went from 672 row groups to 655. That this was the reason is read from the code | Only the times that the wave wants are considered |
| **One instant of all services lies in every file of that hour** | 120 to 650 files opened, and 500 to 1,500 row groups filtered, for 300 or 1,000 rows: 0.7 to 2.3 CPU-seconds | Nothing. The window spares this only for the last minute |
| **Whole rows** | 220 to 340 row groups read again: 65 to 130 MB | Nothing. [A row costs its row group](whole-rows.md) |
| **A count by segments is begun, and dropped** when the footers show few row groups | 110 blocks, in 2 of 40 pages of named services | Nothing |
| **Long polls in pages of a month** | 165 and 278 ms, early in the run. The profile has about as much under `Unread::new`, where a node first makes the month's partitions | Nothing |

Of the first run's 52 pages that took a wave, 35 took one, 15 two and 2 three. Those with over seven rounds had mostly been left 100 to 350 flushed files by the window, or had their GETs queued.

**A design that lost.** Once a wave has found enough rows and little is unread, the leading rows can be read whole beside that rest, and not a round or two after it. It would have helped 1 page of 65 (m), so it was removed. It is the commit "Read the leading rows whole beside the last small wave".

**What would help next (g).** For a common term at an old time, a first step that reads only the column of times would drop most row groups before their bodies are fetched, for one more round. Timelines could name the services instead, where they exist.

## Every service's p95

A day took 1.0 to 1.7 CPU-seconds with nothing cached, for 12 to 21 MB, and 0.25 to 0.3 with its past hours cached. The last minute took 1.3 (m).

| share of 594 samples (m) | |
|--:|---|
| 31% | unpacking segments' cells, placing and sorting them. Over a quarter of that is page faults for the list of sums, which has 16 bytes a cell |
| 12% | writing each service's state |
| 26% | merging states, for each tile and again for the answer |
| about 18% | the newest rows, from the window |

No step dominates, and nothing was changed. Each count is decoded and written about three times. One pass from the cells of all hours into a service's histogram would at most halve the work (g), and a segment for a whole day would remove most of it.

## Text in the median service's day

| share of 14,878 samples (m) | |
|--:|---|
| 38% | zstd |
| 15% | checking a page's lengths and its UTF-8, and making views. The first pass over a page takes five times as long as the second, so it is probably cache misses |
| about 13% | searching the lines |
| 14% | judging templates in segments, before a histogram's scan |

**A wrong guess.** I took the search of each line for over half of the work, and built `scan/src/search/literals.rs` before there was a profile. It finds a pattern's literals in a whole page at once, and searches only the lines that have one. It can save at most those 13%, and was not timed.
The roofline is zstd, at two fifths of today's cost. Searching each block of a page as it is decompressed would come near that.

## The slowest spans, on one thread

With the queue for a core shorter, half of the ten slowest queries at full size were the slowest spans of all services. Each spent 0.5 to 1.3 CPU-seconds on the node that was asked, in one task.
A profile put over half of the waves' planning in one question: whether counts vouch for a row group. For each row group it went through every service of the file, which is up to 3,000. The services' lists are now merged once for each file, and the answers are the same.

| `stratum-past --preset idle --kinds term-slowest --engineers 4 --nodes 3`, all services and the month | p50 ms | p99 ms | over 500 ms | mean CPU ms | CPU ms of the five slowest |
|---|--:|--:|--:|--:|--:|
| before (a506fcad), under `perf` | 269 | 1,121 | 12% | 215 | 849 to 1,304 |
| after | 254 | 828 | 5% | 196 | 620 to 947 |

That is one run of each, of about 105 queries from one seed, beside other programs. The later build has other changes too, and its machine was less busy. So the gain is likely, and its size is not shown.
Those queries still run for 300 to 500 ms on one thread. The next items of the profile are `Located::of_file`, and the same walk for each listed file. Both were [cut later](last-tuning.md).
