# What a scattered row costs

**The problem.** The newest 300 rows of 3,000 services lie in 100 to 300 row groups, and so do the spans of twenty traces. However fast they are found, each of those row groups is then read for a row or two.

**The roofline.** A page of zstd can only be read from its start, at about 1 GB/s. So a row costs half of each page that holds it, and a microsecond or two for each frame.

These figures are means over every 25th data file that real ingesters and compactors wrote for the main benchmark, at a fifth of the services: 940 row groups. Each time is the best of three reads of one row, on a busy machine.

| µs for one whole row | kB fetched | at first | of which the body | of which the attributes | picking codes |
|---|--:|--:|--:|--:|--:|
| a flushed log | 299 | 1,465 | 762 | 354 | 1,152 |
| a merged log | 298 | 1,312 | 672 | 323 | 1,082 |
| a flushed span | 192 | 743 | | 347 | 503 |
| a merged span | 193 | 602 | | 323 | 396 |

Reads of all rows, which did not change, were 5 to 14% faster in the second run too. So that much of each gain may be the machine's.

## Picking codes

A row group has about 15 chunks of attributes, and a row has a value in few of them. Parquet's reader decompressed and validated every dictionary all the same. For up to one row in 16 we now walk the runs of levels and codes
ourselves, and open a dictionary only if a wanted row has a value, and only as far as that (`format/src/data/few_texts.rs`). Nothing stored changed. Attributes went from 323 to 187 µs.
I had hoped for twice that gain. A chunk of one kilobyte still costs 9 µs.

## Smaller pages of bodies

| rows in a page | 8,192 | 4,096 | 2,048 | 1,024 | 512 |
|---|--:|--:|--:|--:|--:|
| kB of bodies, flushed | 216 | 219 | 223 | **227** | 241 |
| kB of bodies, merged | 207 | 217 | **230** | 250 | 277 |

Flushes compress lightly, and hardly use a long page. And most rows that people look at are under a minute old, in files that are about to be written again. So flushed files now have pages of 1,024 rows, for 5% more bytes of bodies.
A first merge of 100,000 rows or more has pages of 2,048, for 11% more, in the row groups that hold only seconds and that no later merge will copy. Settled files are as they were.
By the pages' sizes a body should then cost about 170 µs when flushed and 230 when merged. That is computed: the benchmark's store was recorded before the change.

## Not built

| | why |
|---|---|
| A checksum for each page, to fetch one alone | A row group has one or two pages of bodies, and its other 40 chunks, a third of its bytes, are needed anyway. It would save at most a third of the bytes, for a second request. The newest files are on local disk |
| Small pages for errors in settled files | Only a busy service's errors have row groups of their own, and there a page of results lies in one or two |
| Small pages everywhere | 11% of the bodies is over 3 bytes a record, against a budget of 1 |
