# Where the compactor's processor goes

**The problem.** The compactor takes two thirds of a record's CPU, against a roofline of 1.1 to 1.4 µs for all of a write. The aim was 0.6 of it. **It was missed: nothing here gained enough to keep.**

A program, which is not in the repository, ran the median job of each kind again from the main benchmark's recording (a fifth of the services at their true rates, 30M records), on one thread of a busy machine.
Two runs differ by up to 8%. Dense data was not profiled.

| µs a record | logs | spans | of the logs' jobs |
|---|--:|--:|---|
| first merges | 4.6 | 0.9 | zstd 25%, the index 20%, gathering and masking 21%, decoding 17%, filters of words 5% |
| summaries | 4.6 | 0.5 | terms 25%, masking and numbering bodies 22%, decoding 13%, writing 13%, segments 11% |
| later merges | 2.6 | 0.5 | zstd 30%, gathering 25%, decoding 23% |
| merges of summaries | 2.9 | 0.2 | encoding 25%, decoding 19%, reading back 13% |
| merges of indexes and rollups | 0.8 | 0.4 | encoding 33%, decoding 21%, reading back 17% |

The profile is flat. `memmove` has 7% over a dozen callers, and no function of ours has over 6%. The guess that allocation was a sixth, and that reusing buffers would win it, was wrong: growing buffers is 2 to 4%.
The cost is in the number of passes. A log's body is decompressed three times, compressed twice, and tokenized for ids, for its template, for its words, and again for its summary.

## Tried

| | ns a row | bytes | |
|---|--:|--:|---|
| Room for a row group's narrow columns, packing numbers without widening them, and sorting postings by one number | a later merge: 3,317 and 3,190, then 3,207 and 3,220. An index: 288 and 265, then 279 and 262 | the same | within the noise |
| Those, and zstd 1 for the row groups that a first merge expects to be written again | 6,403 and 6,613, then 6,310 and 6,339 | +2% | 1% of all, in the files that queries read most |
| zstd 1 for all bodies, in a later merge | 3,250 to 2,982 | 52.1 to 56.0 | |
| zstd 6 | 5,055 | 49.7 | |
| zstd 9 | 6,378 | 48.7 | |

At the full rate a byte a record costs $113 a month, and a µs $55. So level 6, used once for each row, would save about $140 a month, and level 9 about $170. That is for 8 to 14% more of the compactors' processor, which is what limits
a cluster in a storm. The row groups that are written only once are written by first merges, which queries wait for. So it stays at 3. None of these was committed.

## Summarizing sooner

Summarizing the same logs in two halves, as a wait of 10 s in place of 20 would, took 7,696 ns a row against 6,470, and wrote 31% more bytes, which merges of summaries then pay for again.
That is about a tenth more processor, for perhaps 10 of the 29 s by which summaries lag (computed). It was not made the default without a measure of what queries gain.

About as long goes to the job itself, which takes a range of services for 20 s on one core. It already builds several summaries one after another, of different services. Building those side by side on idle cores
would cost only memory, and is the next thing to try.

## A second attempt

Summaries [now come sooner](summary-lag.md), for 5% more of a record's CPU. **The aim of 0.6 was missed again.** Each way to drop a pass was costed from new profiles of the same jobs, in which a record takes 16 µs:

| | saves (computed) | against it |
|---|--:|---|
| Summarize in the second merge, which reads the same files | 4% | The summary then waits for the merge |
| Build summaries already cut into 16 parts | 0.4 of their 8.5 rewrites | 16 times the PUTs |
| Merge derived objects four at a time, and not three | 14% of those merges | 15% more objects for every count and look-up |
| Put the inputs' blocks side by side without decoding them | most of those merges | A look-up decodes a block of each input |
| Do not read derived objects back | 6% | It is the only guard against writing what no reader accepts |

A merge of summaries or indexes makes them only 3 to 8% smaller, since most keys are rare. It is an interleaving, and all that it buys is fewer objects. So nearly every pass is there for queries, and they come first.
A wide log leaves eight units of weight in its summary, and each rewrite of those takes 1.6 µs. A recording of two minutes sees two rewrites, and a day has 8.5, so **a long run should cost about 10 µs a log more than any that was measured** (computed).
The real lever is to keep fewer rare phrases, which trades against searches for them.

| tuning, on the median job: s; MB | index merge | summary merge | first merge |
|---|--:|--:|--:|
| as it was | 4.0; 57.9 | 2.4; 37.1 | 2.8; 35.4 |
| no zstd match under 7 bytes in planes of numbers, and keys compared by their first 16 bytes | 3.9; 57.4 | 2.3; 36.9 | 2.7; 35.4 |
| smaller zstd tables for bodies | | | 2.7; 36.3 |

Those were within the noise, and were not committed. Reading a summary back without building its rows was kept: 0.51 s to 0.43.

## Bytes

**The aims of 46 and 66 bytes a record are missed or not shown.** `stratum-lab bench --flag id-window=0s` was run once for each, and counts the live objects once they have settled. Ids add 1.2 ([id-window.md](id-window.md)).

| | bytes a record | µs a record |
|---|--:|--:|
| `--benchmark dense --records 21M --span 30m` | 51.8 | 17.6 |
| `--benchmark wide --scale 0.02`, where each service has far too few rows to share its templates | 85.3 | 35.0 |
| the [recording at the true rate](true-rate.md), before it has settled | 64.2 | |
