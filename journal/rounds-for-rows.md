# Fewer rounds for a page of rows

*Counting in stages and tiers has been replaced: see [pages-from-lists.md](pages-from-lists.md).*

**The problem.** At a fifth of the services, with five people asking, the slowest page of rows took 1.1 s, and the slowest search for slow spans 8.5 s. The target is 500 ms.
I had each step of each scan logged (`STRATUM_LOG=stratum_scan::timeline=debug`), and read the slowest of each kind. This follows [rows-by-counts.md](rows-by-counts.md).

**The roofline.** Counts take two rounds of GETs, footers one, and rows one, or two if most of the row groups read have none of the first. A round of a few hundred GETs takes about 100 ms. So a rare term needs 400 to 500 ms if nothing
is cached, and any step that waits without need misses the target.

| what the log showed | the change | what it gained alone |
|---|---|---|
| The slowest spans with status 500 read the segments of every service: 8.5 s, 8,164 GETs. There was no bar yet, so nothing bounded them | Count which services have the value, beside a first wave that gives the bar. Then count how slow any of their spans are, and open files best first, in *tiers* (`waves/locate/slowest.rs`). Segments are read only if that leaves much | `term-slowest`: slowest 8,532 to 756 ms, mean GETs 458 to 83 |
| In one service: open, bloom filters, a wave, counts, open, a wave, whole rows. The filters let 55 of 56 row groups pass | No filters before the first wave, and counts run beside it (`waves/counting.rs`). Files are opened by what the last ones yielded | `filter-newest`: p50 226 to 190 ms, slowest 761 to 499 |
| Three rows of an id were found in one round and read in another, to save a few megabytes | From a remote bucket, a wave of up to 32 MB is read whole, and a first one of up to 6 | A round. `id-search` reads 5.9 MB in place of 2.8, probes included |
| A bound inside a period left that period uncounted, so it was read for every service. A word that occurs nowhere took 0.8 to 1.8 s and up to 114 MB. The window's search ends on such a bound even if the range is round | Count the whole period. Its counts say where to read and how far, but never that there are enough rows | `absent-word`: p50 792 to 257 ms, slowest 1,776 to 633 |
| With no service named, a day was counted by the hour beside the nearest seconds, even for a word that every service logs | The nearest seconds go first, and say how much more to count | Not timed apart |
| A trace search read up to 450 row groups whole, 100 MB | On local disk, and beyond 16 MB, their trace ids are read first | About 30 MB for 210 to 250 row groups, against 46 to 62. From the bucket it costs a round |

These are single runs, on a machine at a load of 70 to 130, with the nodes on cores of their own. Between the first pair the index was also written again, and between those of the fourth row the whole store, with exact bounds in the second.

**Counting beside the first wave of a named service is not proved.** One binary ran with and without it, once each. On the main benchmark `filter-newest` had a p50 of 152 ms against 160, and its slowest took 566 against 713.
But on `dense`, under 100 people and 200 dashboards, it had a p50 of 689 ms against 479 and a p99 of 1,778 against 1,322, and the nodes used 5% more CPU. It stays on until repeats settle that.

## Wrong guesses

- **I priced a round at 24 MB,** and added that to the cost of two reads. Waves of 150 MB were then read whole, and took 840 ms in place of 460. A round is worth its bytes only when those are all there is.
- **I took the first wave's bar for good enough.** For a rare value it is the duration of an ordinary span, and one count above it gave 673,606 places. That count now names the services and the status, and tells apart only the four slowest buckets of a place.
- **The longest span of each file, in its entry,** would need no summaries. But the benchmark's ballast would claim slow spans that it does not have, so it could not be measured. Not built.

## The scan of bodies

A search for a word copied each body into lower case. It now first looks for the word's first, middle and last byte, 16 places at a time (`model/src/token/needle.rs`). On 19 settled row groups that took the search from 102 to 66 ns a row.
Reading the bodies takes 230 to 260 ns on the same busy machine, mostly in zstd, so the scan gains a tenth. My first version gained nothing, since `array::map` was not inlined.

## What is left

| | |
|---|---|
| A thousand scattered rows | They still cost 170 to 530 row groups, over 100 MB and about a second of CPU. Pages with checksums of their own would not help: a settled row group has two pages of bodies |
| A trace search | It is the search, and then three or four rounds. Merging indexes across days would take 500 of its 700 GETs away, but no round |
| Footers | A rare term opens up to a file for each row, all on the node that was asked |
| Slow spans with a value that is common but never slow | No bound helps, and every segment that has the value is read. Terms would have to be counted by duration |
