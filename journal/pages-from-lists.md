# A page of rows from the lists of its terms

**The problem.** Pages of the newest and the slowest rows set the main number. [At full size](where-the-time-goes.md) their worst cases took 14 to 43 rounds of GETs, 1,600 to 5,400 GETs and 2 to 4 CPU-seconds, and an idle cluster's p99 was 2.8 s.
The slowest spans of all services, with no filter at all, took 3.3 s on one thread. This replaces most of [rows-by-counts.md](rows-by-counts.md) and [rounds-for-rows.md](rounds-for-rows.md), whose code is in commit f852e0a7.

Three things caused that:

- **Counts were ordinary requests for groups.** Those hold a number for every label and period, so their cost follows the range, even for a word that occurs once. A month therefore had to be counted in stages, by the hour, and then again by ten seconds. Each stage waited for the last.
- **Nothing counted a term together with a duration,** but each service's own segment, of which a day has 70,000. So the slowest spans of a term went through bounds, tiers and batches.
- **Each wave guessed its size,** and a wrong guess cost two or three rounds.

Figures are **(m)** measured, **(c)** computed or **(g)** guessed.

## The roofline

A term's summaries take two rounds: footers, and blocks. The data files take two more: footers, and row groups. So a cold page needs **four rounds**, and three where homes hold the footers.
Reading only the filter's columns first adds one, and pays only if most row groups have no wanted row. Bodies add one where templates cannot tell.

The bytes have a floor that no plan changes. A whole row costs its row group, about 300 kB and 1 ms, so 1,000 scattered rows are 300 MB and a CPU-second (c). They fit in 500 ms only on all the nodes at once.

## The design

**A term's list is read as an inverted index's postings are** (`summary/src/read/postings.rs`, `scan/src/waves/lists.rs`). The summaries of the whole range are opened at once. Their footers say how many blocks the list has at each resolution, before any is read.
The range is cut into slices that grow with their distance. Each is fetched at the finest resolution that has few blocks, until a budget is spent. Blocks are decoded nearest first, and only until there are enough rows.

**Each count of spans has its longest span's duration bucket,** merged by maximum. The 100 highest counts then say where the 100 slowest spans are. Unknown is the greatest value, so a merge with an older summary needs no rule of its own.
One bit says that a span has no duration, since `ORDER BY duration_ns DESC` puts those first.

**Counts no longer raise the bar.** They used to prove that enough rows reach some score, which needed exact counts, whole periods and no purge. Now they only rule out where no row can be, and say how far to read.
Only rows that have been read raise the bar. A count that is too high costs a wave, so lists also serve while a purge is under way.

**One rule sizes a wave.** It takes all that reaches the score at which counts expect the last row. Of what counts do not vouch for, it takes only as much as the last wave's yield suggests.

| the predicate | what happens | rounds, cold (c) |
|---|---|--:|
| a term that is common in a named service | The first wave, beside the count, ends it. The count's blocks are never decoded | 2 or 3 |
| a rare term, over any range | A block or two of each summary, by ten seconds, and one wave | 4 |
| an absent term | The same, and no wave | 2 |
| a term that all services have | The nearest minute's blocks. The wave has the last row group of each service that has it | 5 |
| one that is common elsewhere, but rare in the named service or level | The far slices are read by the hour. If those hours have many row groups, they are read again more finely, while the files are opened | 4 to 6 |
| several terms, one of them rare | Each term's list, and the places that all have | 4 or 5 |
| several common terms that seldom meet, or a negation | A first wave, and then the services' segments if those cost less than the row groups | 6 to 9 |
| a value that some service hides | The index, beside the count, rules that service out | 4 or 5 |
| the slowest, with one term or none | The finest resolution that fits 48 blocks, and one wave | 4 to 6 |
| the slowest, with several terms or a negation | The least of the terms' maxima orders the row groups, and waves take the best first | 5 to 8 |

## What it gained

The main benchmark with 60 services, 30 days, three nodes and five people, who asked only for pages. One run each, at opt-level 1 on a machine at a load of 50 to 80, so only rounds, GETs and bytes mean anything (m).
The queries are drawn by the clock, so the runs did not ask the same. The old nodes still had the local tier and did not count their peers' rounds, and both favour them. No answer of the 192 that were checked was wrong.

| means, before and after | queries | rounds | GETs | MB |
|---|--:|--:|--:|--:|
| `filter-newest` | 72, 99 | 3.1, 2.8 | 52, 42 | 4.7, 5.2 |
| `filter-slowest` | 26, 36 | 2.4, 2.6 | 29, 30 | 2.2, 2.7 |
| `term-newest` | 85, 123 | 3.6, 2.8 | 72, 49 | 5.3, 4.6 |
| `term-slowest` | 25, 31 | 4.7, 2.7 | 112, 50 | 9.6, 5.2 |

| all the pages that the nodes logged | pages | over 4 rounds | over 6 | the most |
|---|--:|--:|--:|--:|
| before | 458 | 17% | 6.1% | 12 |
| after | 602 | 8% | 1.2% | 9 |

**So four rounds in the worst case are not reached.** Searches for one term gained, and those for several in one service hardly did. The lists and the maxima were not measured apart, and nothing was measured at full size.
In a unit test with 300 hours of files, ten rows of any one term take one wave after the count, of at most 14 row groups. That includes the slowest spans of an operation that is common and never slow.

The maxima added 4.4 MB to the benchmark's thin month, which is about 1.1 bytes a span (m). Nearly every span there has counts of its own, so dense data should pay less (g). Their CPU time was not measured.
On summaries without them, the worst of 731 pages of the slowest spans took 8 rounds (m), though most of those repeated earlier ones.

## Options that lost

These were only reasoned about.

| option | why not |
|---|---|
| Start all the old stages at once | A common word's month by the hour is 8.6M counts, and a rare word's by ten seconds is 720 tiles (c) |
| Keep each term's 100 slowest spans of each hour | It fails for one service, one status, part of an hour, or 101 rows |
| Keep where in its period the longest span lies | The period's other spans may be among the first too, so all of it must still be read |
| Waves as stateless bands of scores | A row group that spans two bands is read twice, and a horizon that is slightly short reads a thousand again |
| Count by segments beside the first wave | It saves a round where that wave fails. But a small service is sooner read whole, and a busy one's segments are mostly fetched in vain |
| Timelines, for the last moment of a common term | They would spare a row group for each service, but add two rounds |

## Wrong guesses

- **That a first wave could be sized in rows.** A quiet service has few in each row group, so 131,000 were 300 row groups. Each now counts as at least 4,096.
- **That segments are cheap for up to 128 services.** My first build counted the slowest spans without some host in 60 services, before any wave had given a bar: 89 rounds and 4,869 GETs (m).
  Segments now wait for a first wave, and each service's hour is priced at three row groups. Such a query then took 7 rounds and 351 GETs (m).
- **That it would be less code.** The stages and tiers are gone, but a reader of postings and the maxima came, and the server has about 700 lines more.

## What is left

- Several common terms in a busy service still take up to nine rounds: a wave, segments by the hour, segments by ten seconds, and rows. A segment could answer at whatever resolution its cheapest projection has.
- The window is asked before the count begins, and a first wave of files without summaries can take four rounds where the count takes two.
- A page's whole rows are now most of its bytes. Only smaller units of fetching would cut those.
