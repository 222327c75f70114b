# Standing results

**The problem.** Every 30 s, 200 viewers refresh 20 dashboards: 1,800 panels within 5 s, each asked ten times. [Shared runs](shared-searches.md) helped only viewers who came during one run, and neither SQL nor exact bounds.
[Deferring](overload-tails.md) repeated searches then protected people at the panels' cost. At full size a panel's p99 was 5.2 s, and 3.4 s even without scans (measured).

**The roofline.** A later viewer needs only the half second of rows since the last one. With round bounds those are a few late rows, so a burst needs a tenth of its work, and a later viewer one round of GETs at most (computed).

## The design

    answer(v1, A..T1) = kept(v0, A..T0) + arrivals(v0, v1] within A..T0 + scan(v1, T0..T1)

One pure function says when this holds (`plan::standing::Basis::top_up`). Its strongest test is a count: **the table must have exactly the rows that it had, and those of the arrivals.** That catches expiry, repairs and whatever else removes a file, without a list of them.
The price is that any removal in a table, however far from the range, discards all its results. That is about once a minute (guessed), and a result is of use for seconds.

| choice | options | why |
|---|---|---|
| What goes to the home | The HTTP request, as before. **The `ScanRequest`, with its row filter and the asker's version** | SQL gains too, and the call has the prober that all calls share. The home takes the version from its own replica, and asks no leader |
| Which requests go there | All. Those that the asked node has met before. **Those that the home has met before** | The first moves every page of rows over the network. With the second, an incident's first burst runs each panel on all six nodes. The third costs every request one call, which the home declines |
| The old edge of exact bounds | Up to the next ten seconds. **Up to the end of a minute, with a whole period in it** | An edge alone was planned as a scan. And old summaries have no finer periods, so a cut within a minute would read its rows twice |
| The newest rows | As groups. **Filtered by their times** | They have no edge to read. Arrivals are sought only from the time of the last kept row on |
| How many arrivals | A fixed age. **No more files than a fresh run would find without summaries,** or 16 | It scales itself: some seconds at the full rate, and minutes on a quiet node |
| Progressive answers | Keep them too. **Leave them out** | A result can then be collected whole, and merged once. The web UI's panels are not progressive |

Rows that tie with the last of a page are kept, because SQL tells a scan only its first sort key. Merging by the request's own order, as previews do, gives wrong rows.

## What it gained

`stratum-past` with 60 services, three nodes, 200 dashboards and one person, in lightly optimised builds with assertions. Compilers filled the machine, so waits mean little. **Each row is one run (measured), and nothing was run at full size.**
A burst's CPU is what the log charges to all queries in 20 s around the second refresh. Rows with the same letter ran side by side. None of about 300 checked answers in each run was wrong.

| | bounds | a burst, CPU-s | a panel: CPU-ms; p50, p99 ms | on empty nodes: p50, p99 | queries topped up |
|---|---|--:|--:|--:|--:|
| shared runs and deferral | round | 14.2 | 10; 1,303, 4,194 | 1,663, 3,900 | |
| a: neither those nor this | round | 26.7 | 13; 3,208, 4,652 | 9,411, 11,984 | |
| a: **standing results** | round | 7.3 | 3; 216, 861 | 3,366, 6,371 | 86% |
| the first form, on a starved machine | round | 12.7 | 6; 1,790, 3,363 | 10,356, 17,814 | 85%, and 12% on empty nodes |
| b: neither | exact | collapsed | 26; 26,380, 41,118 | 14,617, 24,477 | |
| b: the second form | exact | collapsed | 19; 20,817, 34,636 | 16,063, 23,007 | about 15% |
| **the final form,** with other changes to scans, on a quieter machine | exact | 20.8 | 10; 55, 173 | 105, 976 | 88% |

So a burst with round bounds takes half the CPU that shared runs did. **Empty nodes were not shown to gain:** their first burst took 12.6 CPU-seconds against 13.4, and waited longer. With exact bounds each viewer still reads its own old edge.

**What it costs.** A request that never recurs makes one more call. A page that one viewer refreshes has lost the cache of decoded rows, which had saved a quarter of its CPU. Nothing ranks people ahead of panels any more. None of these was timed alone.

## Wrong guesses

Both turned the results off in an overload, when they are needed most. The last row above does not isolate either cure.

- **That a stale snapshot need not use them.** A starved leader makes every snapshot stale. A stale one is still a true version, and needs only a margin before its arrivals are deleted.
- **That an exact end is worth extending only within ten seconds of now,** since an older cut is an edge. But a query that has queued for ten seconds has such an end, and has that edge anyway.

And one that a test of tracing found: **that any scan may go to a home.** The asked node's slice of a repeated shuffle did. Statements with a worker of their own now keep nothing.

## Tests

A model of versions, restores, purges, silent drops and expiry checks the pure function on 500 seeds. It fails if any one of its eight conditions is taken out.
The engine's tests fail if ties are dropped, if a partial result is kept, or if the key lacks the row filter or the basis the rules.
