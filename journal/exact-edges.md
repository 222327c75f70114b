# Exact edges, and three faults that made counts dear

**The problem.** With exact bounds the crowd times out at full size, and [five attempts](query-costs.md) gained nothing. Some one-word counts also scanned 696 periods, for no known reason.

**The method.** `stratum-past --scale 0.2 --engineers 50 --dashboards 100 --flag slow-query=1ms`, on two nodes of three cores, with one recording and 50 s measured. Nothing here was timed at full size. No checked answer was wrong.

Compilers sometimes took those cores, and the queries' threads give way to them. The log shows it, as time spent running over CPU time. That ratio is 0.9 to 1.05 in the *quiet* runs. The others are listed apart.

## Where the CPU went

| with exact bounds, of 95 CPU-seconds outside abandoned scans and regexes | |
|---|--:|
| counts of text in all services | 24 |
| counts of text in named services | 21 |
| pages of rows, of which one search for a number took 9 | 25 |
| counts by fields | 15 |

I had expected the old edge to be nearly all of it. But a count in one service read about ten row groups, and still took 30 to 40 ms. That was the *new* edge: the window decodes a word's postings in each of 230 files, whatever the service.

## What each change gained

Each column adds to the one before. The figures are ranges over the quiet runs.

| exact bounds | before, 4 runs | match lists and homes, 1 run | the window's states, 2 runs |
|---|--:|--:|--:|
| a word's chart in all services: median CPU-ms | 31 to 42 | 22 | 8 |
| the same: mean CPU-ms; row groups | 92 to 111; 78 to 82 | 73; 36 | 92 to 95; 34 to 42 |
| values in named services, with a word: median CPU-ms | 38 to 42 | 34 | 14 to 16 |
| CPU-seconds of the ten seconds around a refresh of the dashboards | 27 to 34 | 27 to 30 | 21 to 23 |
| a panel's p99, ms | 6,352 to 7,868 | 3,129 | 1,772 to 2,516 |
| the main number, ms | 6,618 to 9,497 | 5,874 | 3,320 to 3,986 |

**The disturbed runs were far worse, and with exact bounds all four were of the new code.** So nothing here compares the two when starved. With match lists, a ratio of 1.5 gave 12,874 ms. With the window's states too, 1.4 gave 9,445 ms, about 2.6 gave 25,994 ms, and 3.1 an endless number with 94 timeouts.
The slowest queries of that last run waited for a core or for admission, and not for each other.

The middle column also has the shared misses below, and the last the earlier rounded end, which exact bounds do not use.

### The old edge: match lists

| option | |
|---|---|
| Cache each morsel's matching rows where it runs, as before | Its key names the rows, and those depend on the bound. A hit still opens every footer and reads the times. And a busy peer refuses its tasks, so in overload each node searches for itself |
| Subtract the shorter side | [Tried](query-costs.md). One row in 200 is late, which is presumably why every row group reaches back across the bound |
| Index the edge's files as the window does | The benchmark's edges stand still. Real ones move, at over two cores for each length of range (computed). Not built |
| Cache counts by the second | A quiet service's row group spans minutes, and must be read for any fraction of a second. Not built |
| **Cache each file's matches, as a time and a severity in five bytes** | Chosen (05694012). Any later start in those ten seconds is counted without opening a file |

The lists are on the node that was asked, so a busy node now passes exact counts to their homes too (32d357a0). That was not timed apart, and two nodes can show little of it.

**The first asker gains nothing,** and pays for up to half a second more. That is why the means hardly moved: a common word's edge is still about a CPU-second at this scale. A negated word still reads the times of the services that lack it.

**The benchmark flatters this,** as it did the cache that it replaces. Its later refreshes find the same period. In life each refresh meets a new one, so one viewer of each panel pays in full every time.

### The new edge: the window's states

A home cuts its files into runs of about 400,000 rows, by content-defined chunking, and caches each run's partial aggregate under the exact rows that it read (996fb32f). The next viewer works out only the runs that have changed.
A range that starts inside a period, such as the last minute, is not cached, since late rows make it cut every file.

## Three faults

**The 696 periods were very probably a gap** (6b7a6f7f). In a recording at a tenth of the services, counts of logs scanned every live row, at 1,000 to 1,800 CPU-ms for a word. The footer of the store's first summary
listed gaps at ten seconds and at a minute, from 11:20 to 12:25, and merges had passed those on. The compactor had taken the rate to be the day's rows over the day's times. Late rows stretch those to an hour, so the first seconds of dense traffic
passed for a thin store. The rate is now at least what the average row finds in its own file. The recording at a fifth had no gap. Only a unit test covers the fix: no recording was made again, and gaps that are stored stay.

**A rounded search ended just inside a large file** (9ec639ad). Its end was chosen as if a file's rows cost in proportion to the time wanted of it. But a merged file is sorted by service, so its first moments are in every row group. For some seconds at a time, each count of a word read 70 row groups.

| round bounds | before, 3 runs | after, 3 runs |
|---|--:|--:|
| a word's chart in all services: mean CPU-ms; MB | 21 to 24; 4.0 | 12 to 14; 0.0 |
| a word by service or level: mean CPU-ms | 21 to 25 (2 runs) | 9 to 10 |
| a panel's p99, ms | 657 to 703 | 369 to 718 |
| the main number, ms | 779 to 1,010 | 774 to 1,010 |

One of the runs before has the other changes of the middle column above. A disturbed run of the old code gave 4,432 ms.

So **the main number with round bounds did not move.** The price is that at those moments a rounded search ends ten seconds earlier. It is still at most 55 s ago.

**Queries that missed the cache together never shared the work** (b11d260d). Since 31830959 the first one's entry was dropped as soon as it had its lock. I found that by reading, and expected much of it on empty nodes.
But their first burst took 13 to 19 CPU-seconds with the fix, and 15 without. Match lists depend on it.

## What is left

| | |
|---|---|
| The first asker of an exact edge | It needs finer counts, which changes what is stored |
| Pages of rows | They set the main number with round bounds. A page from all services reads 100 to 150 row groups whole, at over a millisecond each |
| SQL panels | They take 4 to 5 CPU-ms with round bounds, 6% of the everyday total. So sharing them was not built |
| Footers | The month's files and their footers both grow with the scale, so a fifth of the services understates them 25 times (computed). Decoding a row group's chunks only when it is read was not tried |
