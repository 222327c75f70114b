# Timelines: counting the edges of exact ranges

Figures are **(m)** measured, **(c)** computed or **(g)** guessed.

**The problem.** With exact bounds the main number was endless ([where-the-time-goes.md](where-the-time-goes.md)). Summaries count by ten seconds, so a bound leaves an *edge* of up to ten. That is a moment of all services, and data files are sorted by service.
A word's edge took 4,800 CPU-ms and 1,200 GETs on an idle cluster (m). [Caches](exact-edges.md) help only the second asker, and [five other attempts](query-costs.md) gained nothing.

**The result.** The summary's job also writes each row's codes in order of time, with postings from words and values to those codes. An edge of all services takes 5 to 22 GETs, in two rounds, and opens no data file.
The main benchmark has not been run with them, so **the main number with exact bounds is not known.**

## What an edge costs

The data is ten seconds of 3,000 services: 15.0M logs and 4.0M spans, in 29 ranges of services, from the benchmark's generator and the server's writers. One engine reads it from memory.
The edge is 4.9 s long. The *next* asker's bound is 0.3 s later. The engine has answered one other query of the period, so footers and totals are cached. All answers equalled the scans'.

The build had opt-level 1 and debug assertions, and the machine was shared. So **CPU compares only within this table,** and moved by a quarter between two runs. It is one run of commit 1d9fecc3 (m).

| | first asker, by a scan: CPU-ms, GETs, MB | by timelines | next asker, by a scan or match lists | by timelines |
|---|--:|--:|--:|--:|
| all logs, by level | 443, 504, 197 | **37, 11, 1.4** | 409, 464, 195 | 23, 3, 0.8 |
| `timeout` | 2,515, 522, 266 | **212, 13, 11** | 15, 0, 0 | 39, 5, 1.3 |
| `-to`, by service | 3,811, 651, 322 | **224, 13, 11** | 128, 92, 36 | 48, 5, 1.3 |
| `"HTTP/1.1" 503"` | 760, 418, 109 | **378, 22, 15** | 12, 0, 0 | 36, 5, 1.3 |
| a status code, by service | 1,160, 738, 259 | **229, 12, 17** | 33, 0, 0 | 54, 7, 1.5 |
| a host that nobody has | 34, 29, 1.8 | 164, 7, 8.4 | 10, 0, 0 | 35, 5, 1.1 |
| every service's p95 | 453, 216, 87 | 417, 5, 3.1 | 388, 138, 85 | 367, 5, 2.8 |

This flatters the scans. Their rows lie in 29 files of ten seconds, where a settled hour has an edge in 884. It flatters timelines too, since there are no late rows.

- **The next asker of a term pays two to three times more than with match lists,** for the page that its bound cuts in each section. Those pages have 375,000 rows in all (c).
- **A rare value was dearer than the scan,** which the index narrows. A section that has nothing that is sought is now passed over once its postings are read. That alone made the host's 164 and 35 ms 26 and 9 (m). Its pages are still fetched, since waiting for the postings would add a round.
- **Percentiles gain bytes and GETs, and no CPU.** A quarter of a second has nearly a cell for each span. They are now sorted and written as states in each section's task. That took more CPU in all, 694 ms, of which a fifth was an `array::map` that this build does not inline (m). It was not timed after that was removed.
- The first query of a period also reads the footers and the totals: about 60 ms more than without timelines (m).

**The roofline.** A word's edge must decode about 7.4M codes and fetch 1.3 bytes for each. At 2 ns a code and 2.5 ms a megabyte that is 40 CPU-ms (c). A prototype of the same pages took 49, fully optimized (m).
Only reading the period's shorter side and subtracting goes below that, by half on average. It was not built: it needs the summary's answer for the same request, which may itself be undecided.

## What it costs writers

| | a log | a span | how |
|---|--:|--:|---|
| bytes | 12.0 | 5.5 | (m), with footers of 217 and 83 kB |
| building, µs | 1.3 on 8.8 | 0.4 on 2.8 | (m), the same slow build. The prototype took 0.7 and 0.3 |
| reading it back, µs | 0.19 | 0.09 | (m), once when it is built and once when it is copied |

Over a month that is 2.7 stored bytes a record, of the 3 allowed, since a timeline is kept for 7.5 days on average (c). CPU should be about 0.9 µs of the 1.5 allowed (c, from the prototype's times). The job's memory grows by about 50 bytes a row (c), so a tight one makes more summaries.

## Their place in the catalog

A count from timelines is right only if they have exactly the summarized rows of its times.

| option | |
|---|---|
| Make them segments of the summary | No new kind, so purges and recoveries come free. But a day rewrites a summary 8.5 times, they are twice its size, and dropping them after eight days is one more rewrite. A period's 180 MB would also fall into one part |
| A flag on data files, as `summarized` is | The catalog alone could decide. But merges must not mix files that differ in it, and whatever drops a timeline must clear it in thousands of entries |
| Derive them again with their summaries | Settled files hold an hour of a few services. Their timelines would need four or five merges to be in order of time again (c) |
| **Promise only a subset, and check at each use** | Chosen |

None of the others was built. The invariant is that timelines have only summarized rows, each once. It holds because only a row's first summary writes one, in the same swap, and because the version that removes a row from a file drops every timeline that overlaps its minute.
A query compares the timelines' rows in the period with the summaries' totals, for each service and severity, and scans the services that differ. A subset that is as large as its set is that set.

So a timeline can be dropped at any time, by anybody. Damage, age and purges all do just that. The catalog gained about 25 lines, and backups, recoveries and the collector none, since they go by folders and kinds.

**The price is that nothing comes back.** A purge of records that are spread over a week takes the timelines of those minutes, and of late rows up to an hour around them. Edges there are scanned as before.

Comparing one total for the whole period would be cheaper. But a service with random words gets no timeline, and would then spoil all others.

## Few objects, and few reads

At the full rate, jobs write about 1.6 timelines a second, which is a million entries in eight days (c). And each moment has late rows in about 300 of them.

- **Live rows are copied,** a minute at a time, into objects of up to 256 MB. A copy sorts the blocks of all sections by kind, hash and time, so that the store's joining of ranges makes a few GETs of them. The reader knows nothing of that.
- **Late rows are merged and cut by time.** The design was to copy them into one object an hour. That leaves 300 sections to search for each edge, with postings for the whole hour's 27M rows, and would about double its cost (c). The postings have every token's position, so templates can be put together again and written anew.

A simulation of three hours at the full rate kept 382 objects an hour, and at most 14 for any moment that is 15 minutes old or more. It rewrote each row 1.01 times (m). That is 70,000 entries for the logs of eight days (c).

A key is a token with the separator before it, which is a slice of the template as it stands. That saves the prototype's third column and its table of separators, for the same bytes: 12.0 against 12.1 (m).

## What they do not answer

- A few named services, whose own row groups are less to read than the pages of all.
- Numbers, ids, regular expressions and patterns, which a template's tokens cannot decide. That includes a bare `503`, and words such as `db` that could be hexadecimal.
- A service whose value in a field is hidden, and one that has a row in the microsecond that a finer bound cuts. Those are scanned, which adds two rounds. A bound such as `now-15m` is that fine.
- A store with under 10,000 rows of the signal a second.

So **`edges.rs` and `match_lists.rs` stay,** against the plan. Small stores, named services and edges of over eight days have nothing else, and a repeated edge would cost a scan each time. The server grew by about 2,600 lines.

**The last minute stays with the window.** Timelines of the last two minutes have not been copied together yet, and would take about 120 GETs (c). Pages of rows, numbers and named services need the whole minute's blocks anyway.

## Wrong guesses

- I meant to write timelines wherever the day's rate is high, as summaries choose their resolution. At the start of dense traffic that estimate is about 12,000 rows a second for a true 1.5M (c), and one job of late rows without a timeline spoils an hour. So a job asks how many rows its last minute has, and joins any timelines that overlap it.
- Four bugs were planted, and the random test missed one: passing over a section whose only values of a field are hidden. It still did after a hidden field was added to a few of its rows, so that case has a test of its own.

## In the main benchmark

Its month has timelines for its last eight days. Each section of a dense stretch holds a whole minute, where a real one holds 13 s, so postings are dearer there and there are fewer sections. The 90,000 entries of the other minutes are not listed (c).
