# Finding the newest and the slowest rows

*Counting in stages and tiers has been replaced: see [pages-from-lists.md](pages-from-lists.md).*

**The problem.** A newest-first scan reads waves of row groups until it has enough. For a rare word that is every body back to the
300th match, and for a word that a service never logs, all of them. `ORDER BY duration_ns DESC LIMIT 100` had no shortcut at all.

## Counts say where

Summaries already count any everyday predicate by service and period, so a scan asks them, as an ordinary request for
groups, and then reads only the services and periods that have a count, or that summaries could not judge (`scan/src/waves/locate.rs`). Nothing
new is stored. Counts only narrow the scan, which still tests every row.

| when to ask | |
|---|---|
| Always, first | Two to four more round trips for every page, though most searches are common enough to end in the first wave |
| By a guess at how rare the predicate is | There is nothing to guess from but the summaries themselves |
| After the first wave, if the next would not finish the job | Built first. On `dense` it read up to 640 blocks of summaries for a filter that had a match in every period, and so ruled nothing out |
| **After a wave in which under half of the row groups had a match, if much is left** | **Chosen.** A common search pays nothing, and a wave's yield sizes the next |

A range of up to three hours is counted by ten seconds at once. A longer one is counted by the hour, a day and then a month at a time, and only the
hours that are needed are counted again. Errors are counted apart, since files keep them apart: on `busiest`, `HTTP/1.1" 503` had a match in every
period, and 3,814 row groups were read for rows that lay in 59.

**A wrong guess.** I first counted only the times that the first wave had left. The rows that it had already found then counted for nothing,
and one file too many was read.

## The slowest go by waves too

At first the slowest rows had a path of their own: count all durations, find the 100th, count again by the hour, and scan. Where summaries could not
judge the filter, that was a scan of whole rows. Now time and duration are two scores for one top-k (`top_k.rs`). A footer has each row group's longest
span, so without a filter the 100 row groups with the longest hold the answer, and no summary is read. With one, the first wave's 100th
duration bounds what must be counted, and one count gives both the higher bar and the places.

## Whole rows come last

A whole row costs its row group: 300 to 700 kB, and a request or two. Each morsel used to fetch those for any row that led when it was filtered.

| | |
|---|---|
| Fetch as each morsel is filtered | Waves grow sixfold, so up to five in six of those rows are beaten later. One query read 613 row groups whole, 334 MB, for 100 spans |
| Let a morsel wait, bytes in hand, until its rows are sure | It holds memory that the morsels which would make it sure need. Not built |
| Fetch after the last wave | A progressive answer shows nothing until the end |
| **Note the rows, and read a row group again once nothing unread can beat its best** | **Chosen.** No whole row is fetched in vain, and rows appear in order. The filter's columns are read twice, and there is one more round trip, so a small wave is still read whole |

A page of bodies is 8,192 rows, about 2 MB. For a few rows it is decompressed only as far as the last of them (`format/src/data/few_texts.rs`).

## At the true rate

With a fifth of 3,000 services at their true rates, I logged every step of 664 queries. What was built for four dense services failed in five ways.

| what the log showed | the change |
|---|---|
| Row groups overlap in time. The newest millisecond lies in hundreds, so waves of 8, 48 and 288 each raised the bar and ruled out nothing | A wave takes every row group that reaches its *horizon*: the time by which enough rows are expected, from counts, from the rate of what has been found, or from the rows themselves (`waves/horizon.rs`) |
| With no service named, the first wave and its bloom filters found 0 to 9 rows, in two or three rounds | Such a search counts first. It counts the nearest 20 seconds finely, beside the day by the hour. Bloom filters are not read for what counts have placed |
| Opening, counting, refining and reading each waited for the last | Files are opened while counts or a wave are awaited. Counting is dropped once the footers show that little is left |
| The slowest spans with status 200 took 8.3 s and 5,890 GETs, for every service's segment of every hour | Two cheap counts bound each segment, and segments are counted best first (`waves/locate/slowest.rs`) |
| `request.id:x` scanned every flushed file. It means `attributes[k] = x OR resource[k] = x`, and bloom filters have no resources, so they could never rule the `OR` out | The filter and the footer judge together. The footer knows that no resource has that key |

Whole rows are now read on all the nodes, as the search for them was.

One run each, with four people and two nodes of three cores, on a shared machine, before the window existed. The second run also had earlier hedges, and read the lease beside the query, so only the bytes are this change's alone. The changes were not timed apart.

| p50 ms, slowest ms; MB | before | after |
|---|--:|--:|
| `term-newest` | 763, 2,951; 57 | 452, 2,154; 38 |
| `term-slowest` (8 queries) | 353, 8,353; 39 | 286, 1,142; 10 |
| `filter-newest` | 635, 1,487; 16 | 310, 1,322; 11 |
| `filter-slowest` | 375, 737; 9 | 279, 920; 7 |
| `id-search` | 859, 1,499; 30 | 309, 461; 3 |
| `trace-search` | 1,140, 1,724; 55 | 960, 2,177; 43 |

**A search for traces makes 1,400 GETs, and I found no exact way to make fewer.** Its 20 traces are returned whole, so each is looked up in each of 35 indexes, for a footer and a block. Looking only near the spans that were found would
make that about 200, and would silently drop a span of another day. Holding the footers would take gigabytes. Each of those 700 blocks also queued for a CPU permit, for microseconds of work, and now takes none.
I blamed that for searches of 19 s on a saturated node, but they took as long afterwards.

## What is left

The [rounds](rounds-for-rows.md) and the [GETs to the index](index-probes.md) have since been cut.

The rows of a service lie in order of time, so a host's 1,000 newest lines with a rare word may lie in as many row groups. Nothing here can make that
less than a few hundred megabytes. [What such a row costs](whole-rows.md) has since been cut. More would take smaller units of fetching, or a service's rows sorted by stream within a few minutes.
