# A busy service's segments are added up at their homes

**The problem.** On `dense`, a service's hour is a segment of about 4 million cells, with 54,000 templates in 13 MB of text. Each node that was asked read all of that alone, in five dependent rounds, and every other node did the same again.

**The roofline.** Decompressing an hour's templates takes 16 ms, and cells take 25 to 70 ns each. So a day that needs its finest projection is seconds of CPU, and 300 ms needs every node's cores. Cold, it takes three rounds: footer, header with templates, cells.

| option | |
|---|---|
| Send the whole request to one node | It is done once, but on one node's cores |
| An index from words to templates in each segment | It would spare the 16 ms an hour, and cost the writer, who has the least to spare. Not built |
| **Each segment of 1 MiB or more is a task for its home** | Built (`cluster/src/segment_calls.rs`). The home depends on the segment alone, so ranges that differ still meet there. Its sums are cached at both ends |

If the home fails, is slow, or would answer with too much, the asking node reads the segment itself. So a fault costs time and nothing else: with the other of two nodes paused, a regex over a service's day gave the same count in 899 ms as in 293 afterwards. The slow log counts `summary_segments_on_peers`.

Two changes cut the rounds from five to three. Templates are fetched beside the header, since the footer now says where they are. And with up to eight named services, shapes are asked first, and terms only if that leaves something open.

## What it gained

A `dense` store of 70 million records over 100 minutes, on two nodes of three cores. Each question was asked once, alone. **Single runs**; the earlier binary was fully optimised, and the later was not.
The store was written by the earlier one, so the saved round is not in these figures. The first three rows also have the gain of [one tile for all resolutions](counts-by-object.md); the last two are the homes' alone.

| question, in one service | mean CPU ms | mean wait, ms |
|---|--:|--:|
| percentiles by host | 137 → 62 | |
| percentiles by name | 102 → 47 | |
| a count by host | 40 → 21 | |
| a word by host | 229 → 142 | 174 → 125 |
| a chart of two words | 104 → 99 | 157 → 84 |
| the word by host, asked again of the other node | 235 → 15 | 203 → 73 |
| the chart, asked again of the other node | 104 → 10 | 158 → 49 |

With a crowd (`stratum-lab bench --benchmark dense --cores 6 --nodes 2 --engineers 100 --dashboards 200 --everyday --round true --duration 40s`), once each way. The later binary also has the [window](window.md) and other work on waits and rows,
so **this is not the gain of summaries alone**. No checked answer was wrong.

| ms | before | after |
|---|--:|--:|
| a panel, p50 | 3,365 | 1,327 |
| a panel, p99 | 10,548 | 3,023 |
| one term, p99 | 10,179 | 2,592 |
| one service, p99 | 9,472 | 2,794 |

The aims are still missed. A counting panel now takes 8 to 14 CPU-ms, and one of rows 44. But 2,000 panels come within seconds to six cores, so the waits are queues for a core.

The cost is a call for each large segment that the asking node has not cached. **Not measured:** a whole day at this density, and more than two nodes.
