# Reading an index without its footer

**The problem.** A dense day's index has 4,096 parts. A look-up wants one part of each day, and never the same one twice, so it read a footer and then a block, 35 times over. The footers of a month are 45 GB, and cannot be kept.
A search for 20 traces made 1,500 GETs, and at full size each second one would be a footer of 119 kB.

**The roofline** is one small GET for each key and object, in one round. A trace is then three rounds: the index, the data files' footers, and their chunks.

| option | |
|---|---|
| Look only near the spans that the search found | 200 GETs, and it silently drops a span of another day |
| Merge finished days into weeks | A fifth of the GETs (computed), still in two rounds. But expiry, purges and repairs all work by the day. Not built; it would combine with the last option |
| A bloom filter in fixed pages, read by offset | One GET for a miss, but three rounds for a hit. 0.9 bytes a log |
| A hash table of fixed buckets | The smallest reads. But one key may have 16,384 postings, so buckets would be a quarter padding, or mostly overflow (computed). Older releases could not read it |
| Interpolate in the blocks as they were | The error is a random walk: about 500 kB in a part of logs (computed) |
| **Place the blocks where interpolation expects them** | **Chosen** |

Keys are hashes, so the offset of a block is nearly proportional to its keys. The writer makes it so within a few blocks: it pads a block that would come too early, and moves one that would come too late to the
end. The entry has the proportion, in 20 bytes. A look-up reads 3.5 blocks around the offset, and finds its own by a header that has a sync marker and a checksum (`format/src/index/layout.rs`).
The footer still lists every block, so older releases read these objects, no feature level is needed, and a probe that fails costs only time.

**The services' names were the catch.** Blocks give them by number, and the list is in the footer. A merge now sorts it, so the parts of a day have the same list, and a header has its digest. A node reads each list once.
It does so on a miss too. Otherwise half of a new cluster's look-ups would be the first hit of their day on their node, and take the old two rounds.

## What it costs

Sixteen indexes of the main benchmark's month, at a fifth of the services, written again. Each was probed for 5,000 random keys.

| | bytes | a probe | found in one read | in two | by the footer |
|---|--:|--:|--:|--:|--:|
| logs, blocks of 4,096 postings | +0.3 to 0.9% | 65 to 89 kB | 98.8% or more | the rest | none |
| spans, blocks halved to 2,048 | +3.5 to 5.7% | 29 to 44 kB | 98.1% or more | the rest | none |

That is about 0.05 bytes a record. Those days are thin, and have few frequent keys. In a test where twelve keys hold half the bytes, 37% of look-ups took one read and the rest two. No part of a true day was measured.

## What it gains

One binary with and without probes, on one store, at a fifth of the services, with five people asking. It is one run each. Two [other changes](rounds-for-rows.md) were switched with them, which touch only traces and their search.
None of 984 checked answers was wrong.

| p50 ms, slowest ms; GETs; MB | by footers | by probes |
|---|--:|--:|
| `trace-old` | 167, 247; 100; 0.7 | 128, 278; 56; 1.7 |
| `id-search` | 246, 469; 185; 2.5 | 201, 448; 93; 5.9 |
| `email` | 203, 442; 99; 1.4 | 168, 344; 52; 3.1 |
| `trace-search` | 433, 709; 1,598; 14 | 307, 700; 907; 31 |

The slowest hardly moved. The bytes doubled, since this month's footers have only 5 to 8 kB. Beside those of a true day they would fall by half (computed).

**A wrong guess.** With probes, one day in 30 still took 400 ms. I blamed new connections. It was today, whose 100 indexes got the same share of the reads in flight as a day with 20.
