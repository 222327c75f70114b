# What a count costs at thousands of services

**The problem.** Panels come by the thousand, so one may cost 10 to 20 CPU-ms, and a term's month about 25. [Earlier work](cheap-counts.md) cached a tile under all of its parts.
But late rows make small new summaries for the whole last hour, all the time, so that key kept missing. And what was left grew with the number of services, not with what was asked.

**The roofline.** A term's month is 30 footers and 70 to 130 blocks, in two rounds. A block takes 0.45 ms, which is 27 ns a cell, and zstd has 45% of that. So this format's floor is 30 to 60 ms at a fifth of the
services, not the 25 that I had computed from 5 ns a cell. Only sharing, or fewer cells, goes below it.

## Where the time went, and what changed

| cause | change |
|---|---|
| Each resolution had a tile of its own. A range from 10:03:20 decoded the same blocks and segments up to five times | One tile has periods of all lengths (`summary/src/tile.rs`). In a segment, whole periods come from a coarse projection, and only the ragged ticks from a fine one |
| Any new summary voided a tile | What one object has of a tile is cached, under its terms and not the request. A new summary costs its own blocks, and all negated words share the totals |
| Terms were counted by service and period, and then added up | They are first added up over all that the request does not read. That settles nearly every search for one term |
| A footer of some 20,000 entries was parsed whole: 12% of the crowd's CPU | Entries stay encoded, and a binary search decodes those that it meets |
| A named service read every block of a common word | A block's entry says which labels it has |
| A word of thousands of services was never promoted to coarser periods, since on average its cells were sparse | Its busy labels are promoted without the others |
| A percentile's state was made in the one task that gathers, and was a sorted list until it was large | States are made in the tasks that read, in pages of buckets |
| Rollups of several days were added up one after another | Side by side |

## What it gained

`stratum-past --scale 0.2` (599 services, two nodes of three cores). A script asked each question once, with nobody else asking, over old ranges with round bounds, and took the CPU from `--slow-query`'s log.
These are **single runs** beside other work. The earlier binary was fully optimised, and the later ones were not.

The changes came in two groups, and were not measured one by one. The second group is promotion, pages and rollups side by side, on a store that was written anew, with blocks' labels.

| question, uncached | mean CPU ms: before | first group | both | owed to |
|---|--:|--:|--:|---|
| a word's month | 60 | 49 | 48 | footers, adding up first |
| a word's month by service | 75 | 62 | 63 | the same |
| a negated word's month | 186 | 73 | 68 | totals cached by object: 319 blocks → 126 |
| five ragged hours by level | 15 | 9 | 10 | one tile |
| every service's p95 over a day | 192 | 162 | 120 | states made in tasks; then pages |
| the same again | 19 | 21 | 10 | pages |
| a month of spans by service, from rollups | 87 | 89 | 86 | its wait fell from 94 ms to 39, side by side |
| a negated word's month in one service | 89 | 89 | 85 | |
| two words by host, over a quiet service's day | 23 | 23 | 22 | |

In the crowd, after the first group and with the [window](window.md), a count in one service took a mean of 15 CPU-ms, a percentile 6, and a term in all services 23 to 40.

**A word's month still costs twice its 25 ms,** at a fifth of the services. Full size is not measured here.

## Options that were not built

| option | why not |
|---|---|
| Send equal requests to one node | Popular panels would make a hot node. [Large segments have homes](segments-at-home.md) instead, and a term's pieces are cheaper than a call |
| Huffman codes without zstd's matching | Twice as fast to decode at the same size, in a micro-benchmark. It needs zstd's `experimental` interface, and would gain about a fifth |
| A term in one round, with no footer | Footers are kept, so only a new object costs the second round |

## Wrong guesses

- Errors by a field in all services looked like work for summaries. That opened every service's segments: 24,500 GETs and 12.6 CPU-seconds. Errors lie in row groups of their own, so it is now a scan.
- I expected blocks' labels to make one service's month cheap, and promotion to shrink a common word. At 599 services neither changed the number of blocks read. They may matter where a term's row spans several blocks, which I have not measured.
- I had busy stores chart all services from summaries' totals, expecting fewer cells than rollups have. A month took 93 CPU-ms for 44, so that was taken out again.
