# The window: the newest files, indexed in memory

**It is off by default:** at full size the crowd [collapsed with it, and was answered without it](true-rate.md#after-the-first-work-on-queries).

**The problem.** Rows get their summaries after 20 to 40 s. At the true rate that is about 60M rows, and every query that ends now scanned them on whichever node was asked:
4 to 7 CPU-seconds for a word. Rounded searches end before those rows ([newest-minutes.md](newest-minutes.md)), and yet a rounded count opened 200 files and read 117 MB
([true-rate.md](true-rate.md)). One record in 200 is up to an hour late, so every row group of every flushed file has a few rows that any query about the last hour must see.

**The design.** Each such file has a home among the query nodes, which turns it once into *blocks* in memory (`crates/window`). A scan sends its request to each home, in one call,
and scans only the files that the homes leave (`scan/src/window`).

All figures are from a virtual machine of 32 cores (Xeon) that compilers kept full, so the same code varied by up to a factor of two. The data is the main benchmark's recording of a fifth
of the services. Costs for each row are from one thread that built blocks of 2M recorded logs and then searched each once, with cold caches.

## Roofline

| at the true rate and 100 queries a second (computed) | |
|---|---|
| The budget | 20 CPU-ms a query, so 0.3 ns for each of 60M rows |
| Looking up each row's template, as first planned | 1.5 ns a row: 90 ms |
| Comparing a field's codes of 2 bytes, at 10 GB/s | 0.2 ns a row: 12 ms |
| Late rows alone, if they can be found without reading the others | 300,000 rows: about 2 ms |
| Building | Decompressing bodies costs about 0.3 µs a row, so half a core for each time that the rows are built |
| Latency | A file is committed every 27 ms, and each has late rows. So **every query waits for one fetch** of the newest file by its home |

## Which files do blocks stand for?

| option | |
|---|---|
| Flushed files only: the rows at an older version, plus the arrivals since | Each row is built once. But it needs a second snapshot, rules for expiry, purges and changes of leader, and another path for late rows. One service's query visits all 2,000 files, and its newest rows lie in as many row groups. Not built |
| **The files of the query's own snapshot** | **Chosen.** It is exact by construction: a file is answered whole, or scanned. Merged files are divided by service, so the catalog prunes them, and rows that are found lie together. The price is that a row is built up to three times: flushed, merged, and merged again |

The recording then showed something that neither plan knew: a first merge puts the late rows in a small file of their own. So a rounded query needs only the flushed files and those,
and they have the first claim on memory and on the processor (`window/priority.rs`).

## What is in a block?

Up to 65,535 rows, **sorted by time**. The file's own order would make a service a range of rows, but in a flushed file those ranges are short. In order of time the bounds,
the buckets, the late rows and the newest rows are all ranges. A part is built once a query has needed it, and then for every new file for five minutes, so an idle node spends nothing.

| part | flushed: ns a row | bytes a row | merged once: ns | bytes |
|---|--:|--:|--:|--:|
| times and order | 63 | 10 | 55 | 10 |
| a field: level, service, route, host, version, pod | 14 to 55 | 2.0 to 2.7 | 10 to 31 | 1.8 to 2.6 |
| bloom filters of ids | 2 | 3.5 | | |
| words | 1,500 to 1,670 | 93 | 1,050 | 60 |

Fields share their dictionaries across blocks. A test is the scan's own formula, evaluated once over the dictionary, so no predicate is written twice, and counts of different blocks add up by code.

## Words

Flushed logs repeat too little for a dictionary of templates, and a list of each word's templates could not tell a phrase. So the index has positions, and a code for the separator before each word.
Each line below adds one change to the line above. Searches are of flushed files, in ns for each row of the blocks.

| | build, flushed | build, merged | `timeout`, in 1% of rows | `status`, 14% | `"status 200"`, 3.5% | `"connection refused"`, 1.7% |
|---|--:|--:|--:|--:|--:|--:|
| mask, intern the template, then its words; search from position to template to rows (1fbe63f9) | 2,314 | 1,323 | 2.4 | 5.2 | 7.4 | 3.2 |
| no masking: skip the tokens that a template hides, and intern the words' numbers. Pages of 32 positions lead straight to rows | 1,883 | 1,249 | 0.9 | 2.1 | 5.3 | 1.9 |
| the next token no longer depends on this one's look-up; lower case by 16 bytes; a phrase a word at a time | 1,500 | 1,061 | 0.4 | 1.2 | 3.7 | 1.4 |
| compare a position with 16 postings at once, in place of galloping | 1,667 | 1,051 | 0.4 | 1.2 | 1.6 | 0.6 |

The third line did not touch the search for one word, nor the fourth the build: those differences are the noise. Building is still five times its roofline, and 38% of it is cutting tokens.

## What it gained, and what it cost

**It makes each query cheaper, but no run has yet shown it to shorten waits.** These are single runs of one binary at a fifth of the services, on two nodes of three cores, with exact bounds, asking for counts
and the newest rows. The machine's load was 110 to 190, and the nodes got under three of their six cores. `--window-above` turned it off.

| four people | on | off |
|---|--:|--:|
| mean CPU-ms of a query on the node that was asked, without the builds | 94 | 210 |
| mean row groups read; MB of them | 68; 7.5 | 306; 33 |
| a word in any service, medians: CPU-ms; row groups | 184; 16 | 800; 1,129 |
| the last minute: GETs; p50 and p99 ms | 0; 249, 4,378 | 19; 146, 2,471 |
| queries answered; cores used, with the builds | 155; 2.1 | 223; 1.9 |

| 100 people, which overloads both | on | off |
|---|--:|--:|
| one term, p50 ms | 17,098 | 1,920 |
| one service, p50 ms | 16,130 | 1,141 |

Building takes about one core for 300,000 records a second, however few ask. At three queries a second that is more than it saves. And where the cores did not suffice, **every query waited behind the backlog of builds**,
while without the window small queries went first. A run at full size (b0256928, with the first index of words) never recovered from its cold start either, presumably for that reason.
So a merged file's build is now waited for during its first second only. That change has not been timed. Nor have a single node, `dense`, `busiest`, or the loss of nodes.

## Faults

A lost home's files go to their next homes, which every node picks alike, so each block is rebuilt once. A slow home is waited for as long as it answers an empty task, since asking another would double the building.
**There is no second copy.** One copy of the last minute, with words, is about 11 GB at the true rate (computed from the table above), and six nodes of 8 GiB give it 12.7.

## Wrong guesses

- I expected a block to cost 1 µs a row, once. With words it first cost 2.6, and rows are built up to three times: that was over a third of two query nodes' CPU under four people.
- I expected merged files to bring their templates. After a first merge only 48 of 369 row groups have them, since few services fill a row group in two seconds.
- An inverted index was to cost 5 ns a match. It cost 37 to 240, in three dependent loads that each missed the cache.
- A pod's name passes for an id, so it was left to the index, which does not know flushed files. They were all scanned for it.
- A home that fails leaves its files to be scanned, so a panic in every percentile gave right answers. Only the assertion that a sound home refuses nothing caught it.
