# The window: the newest files, indexed in memory

**The problem.** Rows get their summaries after 20 to 40 s. At the true rate that is about 60M rows, and every query that ends now scanned them on whichever node was asked:
4 to 7 CPU-seconds for a word. Rounded searches end before those rows ([newest-minutes.md](newest-minutes.md)), and yet a rounded count opened 200 files and read 117 MB
([true-rate.md](true-rate.md)). One record in 200 is up to an hour late, so every row group of every flushed file has a few rows that any query about the last hour must see.

**The design.** Each flushed file has a home among the query nodes, which turns it once into *blocks* in memory (`crates/window`), and keeps them for a minute. A scan sends its request to each home, in one call,
and scans only the files that the homes leave (`scan/src/window`). The late rows are [on every node](late-rows.md). The first version [collapsed under a crowd](#the-collapse), and was off by default. [The follower now builds it all](window-follower.md), so what is said below of demand, numbers and shared builds is history.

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
| The files of the query's own snapshot (1f0f46c9) | Chosen first, since it is exact by construction. But a row is built up to three times: flushed, merged, and merged again. And a merge brings a million rows at once, for which every exact query then waits |
| The rows at a fixed older version, plus the arrivals since | Each row is built once. But it needs a second snapshot, and rules for expiry, purges and changes of leader. A node that has just started does not know which version was current a minute ago. Not built |
| **Undo merges until only flushed files have the wanted times** | **Chosen.** `Catalog::before_merges` walks back through the snapshot's own history. It keeps no state, and stops at a version that changed the number of rows, so it need not know why one did |

Those flushed files *stand in* for the merged ones, for a range of times. So a request is cut by time (`window/recent.rs`): its unsummarized end and a recent start come from blocks, and the middle is an ordinary scan with round bounds.
If too many blocks are missing, that range is read from the snapshot after all.

Stand-ins are worse in two ways. One service's count visits all 2,000 files, where the catalog would have left 30. And the rows of one service lie one or two to a flushed file, so reading 300 of them whole would take 300 row groups.
So the first rows of named services still come from merged files. For all services it is the other way round: hundreds of merged row groups overlap any one instant (`window/first_rows.rs`).

## What is in a block?

Up to 65,535 rows, **sorted by time**. The file's own order would make a service a range of rows, but in a flushed file those ranges are short. In order of time the bounds,
the buckets, the late rows and the newest rows are all ranges. Building costs about ten scans, so a part is built only once it has been asked for twice, a second apart.
It is then built for every new file, for as long again as it has been in demand and at most two minutes. So an idle node spends nothing.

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

Later a word was looked up together with its separator, to spare a branch that cannot be predicted. Cutting fell from 34% of the profile to 29%, but the build hardly moved: 1,589, 1,607 and 1,562 ns before, and 1,559, 1,490 and 1,589 after.
Blocks of a whole file, in place of 20,000 rows, did not shrink the index either.

**Postings.** At 93 bytes a row the last minute only just fitted six nodes of 8 GiB, and every second that does not fit is scanned. Three runs of each, in turn, on 3M logs. Times are the medians, in ns a row.

| | bytes a row | build | `timeout` | `status` | `"status 200"` | `"connection refused"` |
|---|--:|--:|--:|--:|--:|--:|
| four bytes each | 93 | 1,416 | 1.3 | 1.4 | 2.1 | 0.8 |
| gaps as varints (b704e5b5) | 58 | 1,550 | 1.3 | 3.7 | 7.0 | 4.6 |
| **gaps in one of four lengths, without a branch** | 61 | 1,519 | 1.4 | 2.1 | 4.3 | 2.0 |

The last was chosen for the slack, though it doubles the cost of a phrase. It has not been timed under a crowd.

**Numbers.** The same index, with every token of up to six bytes, answers `503` and `"len: 750"`. Hardly two bodies are then alike, so it took 2,224 ns and 189 bytes a row, where words took 1,477 and 93. It is a part of its own, and only counts over all services have it built ahead.
Substrings, regexes and `*:word` still scan.

## The collapse

This is of the first version.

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
At full size [half the cores were idle, and nearly every query failed](true-rate.md#after-the-first-work-on-queries). The code showed four causes. They were removed together, so I cannot say which mattered most.

| cause | now |
|---|---|
| Every query, rounded or not, waited for the whole build of the newest flushed file | A rounded one needs [only its late rows](late-rows.md), on its own node |
| Builds queued first in, first out, and those of flushed files were never given up. So once a node was six seconds behind, it built only files that had been merged away | There is no queue. A follower that is behind goes on with the newest files, and a build is of use for a minute |
| A build had a fixed rank, and the queries that waited for it gained ranks as they aged | A build is one future that its waiters share, and whichever gets a core takes the next step (`window/build.rs`). That is priority inheritance with no help from the scheduler |
| A scan's late task made its peer count as lost for every query, so that blocks were built again elsewhere | Only a failed probe does |

## What the second version gained

The main benchmark at a fifth of the services, on two nodes of three cores that nothing else used, though compilers filled the rest of the machine. 100 people and 100 dashboards ask with round bounds, which overloads them.
Each pair is one binary, with and without `--window-above 1000000000000`. **Each row is a single run,** and a p99 is about the second worst of its class. No checked answer was wrong, and no everyday query failed.

| p50, p99 ms | window | one term | rows | the last minute | a panel | main number | largest node, GB |
|---|---|--:|--:|--:|--:|--:|--:|
| ec6093ad, late rows not yet apart | off | 651, 4,593 | 1,524, 9,407 | 822, 20,473 | 1,974, 5,585 | 9,407 | 5.3 |
| | on | 264, 2,351 | 796, 5,270 | 413, 2,484 | 1,153, 3,219 | 5,270 | 6.4 |
| bf2c0978: late rows apart, the newest rows from stand-ins, numbers | on | 259, 2,968 | 787, 4,241 | 480, 3,627 | 1,267, 4,444 | 7,061 | 6.5 |
| the last three wrong guesses below mended, and other work on counts and scheduling | off | 181, 1,365 | 585, 6,042 | 283, 11,652 | 812, 2,754 | 6,042 | 3.6 |
| | on | 145, 1,053 | 419, 2,213 | 232, 2,407 | 417, 1,877 | 2,213 | 5.3 |

In the last pair, a word's count over all services took 155 CPU-ms on average without the window, and 65 with it. In a profile of the third row, searching blocks was under 1% of the time. Building them is the whole cost.

**At full size it no longer collapses, but that is not enough.** With the third row's window (aa82aa98) all 24 cores were busy, and the main number was still 48 s. The later steps have not been timed there.

With exact bounds, 30 people and 15 dashboards, the main number was 1,354 ms, and the last minute had a p50 of 127 ms and a p99 of 1,414. The target is 300. That run has no twin without the window.

**Empty nodes are slow for the last minute:** a p99 of 7.6 s in that run, and 15 s under the crowd, with or without the window. The first counts of a word build up to a minute of rows between them, and are ranked by what that takes.
A single node, `dense` and `busiest` have not been timed.

## Faults

A lost home's files go to their next homes, which every node picks alike. Those build them again, once, for the first query over all services that needs them. Queries of named services read merged files meanwhile.
A slow home is waited for as long as it answers probes, since asking another would double the building.
**There is no second copy.** The last minute, with words, is about 10 GB at the true rate (computed from the tables above). Six nodes of 8 GiB give it 12, and four hold about 50 s of it. The oldest files give way, and are scanned.

In one run with exact bounds, 30 people and 15 dashboards, one of three nodes of two cores was killed half-way. No everyday query failed, and none of 144 checked answers was wrong. The main number was 3,011 ms, and the last minute's p99 1,217.

## Wrong guesses

- I expected a block to cost 1 µs a row, once. With words it first cost 2.6, and rows are built up to three times: that was over a third of two query nodes' CPU under four people.
- I expected merged files to bring their templates. After a first merge only 48 of 369 row groups have them, since few services fill a row group in two seconds.
- An inverted index was to cost 5 ns a match. It cost 37 to 240, in three dependent loads that each missed the cache.
- A pod's name passes for an id, so it was left to the index, which does not know flushed files. They were all scanned for it.
- A home that fails leaves its files to be scanned, so a panic in every percentile gave right answers. Only the assertion that a sound home refuses nothing caught it.
- I cut a page's range two seconds before its end, and left the rest to summaries. They cannot rule out part of a period, so an absent word scanned eight seconds of all services: 717 row groups and 1.2 CPU-seconds. Cuts are now at periods.
- One search for a number every ten seconds kept the larger index built, which more than doubled the time spent cutting tokens.
- A node's first rounded searches ended now, because their end was worked out only for tenants that had already asked. So the first burst of dashboards had every new row indexed.
