# Adding up rollups and percentiles, and subtracting negations

**The problem.** At full size three counts missed 500 ms however idle the cluster was (measured). A span name's count by service over a month took 2.2 to 2.5 CPU-seconds on one thread, and every service's p95 up to 2.
And where summaries hide a pod, the count of all other rows opened 6,600 files and timed out.

Unless it says otherwise, a figure is the median of five runs on one node with no cache, at `opt-level = 1`, beside compilers. Each store has 8M records of 3,000 services. The answers of both binaries were equal.

## Rollups

Cells were added up by every column that the request read, and filtered afterwards. A test of the name so kept every service and name apart, which outgrew the limit for adding objects side by side. That work was thrown away, and done again on one thread, after decoding every block once more.

Each block's cells are now filtered first, and added up only by what the output reads. Neighbouring series that differ in nothing that is kept need no look-up.

| 30 days | blocks | CPU ms | ms with a task running, on 32 cores |
|---|--:|--:|--:|
| one name, by service | 479 | 533 → 134 | 350 → 45 |
| all but one name, by service | 479 | 550 → 187 | 411 → 60 |
| all spans, by service | 479 | 183 → 147 | 50 → 50 |
| all spans, by time and status | 479 | 124 → 111 | 36 → 45 |
| errors of logs, by service | 34 | 20 → 18 | 25 → 19 |

The benchmark's query should then take 0.6 CPU-seconds, or 150 ms on four cores (computed). The profile is now flat, with zstd first. A true month has five times its cells (guessed), and would miss the target again.

| not built | why |
|---|---|
| Counting a name from summaries, which is the roofline: 30 footers and a few blocks | They hide the names of a service that has over 1,200, whose whole month would then be scanned. Rollups never do |
| Adding up on other nodes | It is one more call between peers, for a query that one node's cores now answer in time |

## Percentiles

People ask for the p50, the p95 and the p99 together. Those have the same states, yet each was merged by itself. A cached tile was also charged for all three, so a large one was not kept. Both now count once.

The rest is a day's counts, which one thread added to histograms as they came. States are now collected as bytes, and added up by ranges of groups, a task for each half megabyte (`scan/src/aggregate/percentile_states.rs`).
This is a made-up day of 24M counts in 3,000 groups, in a copy of the two loops at `opt-level = 3`, on one busy core:

| | ms, in five runs | of which on one thread |
|---|--:|--:|
| histograms | 224 to 255 | all |
| collected, then added group by group | 196 to 264 | 41 to 51 |

Through SQL, the three percentiles of twenty minutes went from 142 CPU-ms to 102. That store has one hour's segment, so it shows merging once, and not the cores. **A whole day was not measured through a node.**

**A wrong guess.** I expected one array for all groups to be three times as quick as histograms that have left the processor's cache. It is no quicker: both take 10 ns a count. Reading counts of one and two bytes without a branch gained a tenth, within the noise, and was not kept.
So the collecting only buys the other cores. The next step would be counts of a fixed width, or a segment for a whole day.

## Negations

`count(rest AND term IS NOT TRUE)` is `count(rest)` less `count(rest AND term)`. Segments give the first, and the index leads to the rows of the second (`scan/src/aggregate/summaries/negations.rs`).

| option | |
|---|---|
| Subtract two whole answers | The simplest. But it holds back what summaries have settled, and scans twice whatever another test leaves open |
| **Subtract only in the services and periods that were left to a scan** | Chosen. It costs a second pass over those services' segments |
| Subtract every negation | With `-code:404` beside the pod, the second count would read as many files as the scan. So only a test that needs an id, a host or a resource's value is taken |

In its test, 4 files of 28 are read. It was not timed. If the answer has become partial, the second count may be short, and the difference too large, so those rows are scanned after all.
The index is now also asked for a host among more than four named services, since that is what the second count names.

It gains nothing where the value is in most files of the hidden services, as for a long-lived pod of the only such service. Pages of rows and other measures still scan. So does a field's value that does not look like an id, unless it is sought only in the resource.

Four planted bugs each failed a test: no subtraction, keeping groups of zero, ignoring what the first count left open, and subtracting in a partial answer.
