# What a search for traces waited for

**The problem.** At full size an idle cluster took a median of 644 ms for a search for twenty traces, and six of its ten slowest queries were such searches: 11 to 18 rounds, 1,160 GETs and 58 MB each (measured). The target is 500 ms.
A search is a page of spans, then a [probe](index-probes.md) for each trace in each day, about 700 in all, and then the row groups that those lead to.

**The roofline** is one or two rounds for the page, one for the probes and one for the rows. At 55 ms for a narrow round and 120 for a wide one, that is 300 to 350 ms (computed).

I logged each step of about 70 searches on 60 services and a month, and sampled their stacks. The count of rounds had misled us: it is the longest chain of GETs that do not overlap, and 700 probes that are sent over 100 ms make several links of it.

| what the log showed | the cause | the change |
|---|---|---|
| In some searches no probe was repeated, and the last one came up to 470 ms after all the others | The hedging threshold oscillated | Below |
| The probes took 130 to 200 ms of CPU in the scan's one task, which had also to read the nearest day's rows | A malloc for each key of each block, for the text of an error that did not happen: over a third of decoding. And one task | The text is made only on failure. Each day's look-up is a task |
| (From the code.) A new index takes three rounds: its footer, its filter of traces, and its blocks | The first two waited for the traces, which they do not need | They are read beside the page |
| Beyond 16 MB, trace ids were read before rows | It [saved 16 to 32 MB](rounds-for-rows.md), less than a round fetches | Deleted, when homes began to read a trace's spans |

## The hedging threshold

A GET is sent again once it is slower than a running quantile. Each GET was timed against the threshold at its start, and then moved it by 3%. So a round of 700 was 700 steps by one stale value: a loop with a gain of 8, where 2 is the limit of stability (computed).
One round drove the threshold up, the next got no repeats and drove it down again. The simulation that [chose the policies](query-waits.md) had rounds of 20, and the tests sent one GET at a time.

GETs that are under way together now share one step. This is a **simulation** of 100 rounds, with waits of a median of 30 ms and a p99 of 150. It is the test `every_wide_round_has_its_tail_cut_off`.

| GETs in a round | ms before: median, p90, slowest | after | requests for each GET, before and after |
|--:|--:|--:|--:|
| 20, eager | 74, 87, 124 | 74, 87, 125 | 1.55, 1.55 |
| 250, eager | 147, 235, 291 | 98, 113, 131 | 1.35, 1.52 |
| 300 | 141, 241, 291 | 113, 126, 151 | 1.20, 1.24 |
| 700 | 218, 300, 353 | 121, 137, 154 | 1.16, 1.23 |

It holds for any wide round, and so for pages of rows too. It costs 3 to 13% more requests in those.

I thought of two other estimators, and built neither. Comparing each reply with the present threshold follows the order of replies, and ends every round at its tail. A histogram of recent waits learns of a stalled bucket only as GETs end, and repeats at the full budget until then.

## Measured

The main benchmark at 60 services, with five people who ask only these kinds. Both binaries are at `opt-level = 1` and still have the local tier. The later has the first three changes together, so only the simulation gives one alone.
Each pair ran at the same time, beside compilers. The second and third pairs were short of cores, and their waits say little. None of 1,690 checked answers was wrong.

| before → after | p50 ms | slowest ms | CPU ms | GETs |
|---|--:|--:|--:|--:|
| a search for traces, first pair | 413 → 342 | 626 → 554 | 120 → 94 | 751 → 789 |
| second | 741 → 708 | 1,641 → 1,972 | 130 → 99 | 700 → 742 |
| third | 710 → 634 | 1,483 → 1,402 | 122 → 93 | 715 → 774 |
| an id's search, first pair | 236 → 216 | 505 → 428 | 33 → 21 | 107 → 106 |
| second | 342 → 308 | 804 → 630 | 34 → 22 | 102 → 102 |
| third | 302 → 267 | 699 → 1,109 | 34 → 20 | 97 → 103 |

An old trace did not change. **The target is not shown,** and nothing here ran at full size.

## Not built

| | why |
|---|---|
| Probing for each trace as soon as it is sure | The last trace is sure only when the page ends, and still needs its probes and its rows. It would narrow those rounds, and save none |
| Merging finished days' indexes by the week | It takes about 500 of the GETs away, and no round. That is under 0.1 cores at the crowd's rate (guessed). Postings, expiry, purges and repairs all go by the day, and a week's part of logs would be too large to merge |
| Sending the far days' probes only once the near ones have answered | The next thing to try. On nodes that were short of cores, the probes took 500 to 700 ms, and the day that had the spans ended among the last. The reads of rows could be hidden behind the others |

**A wrong guess.** I expected the depth of the chain to be the trouble. Near hits were read beside far probes already, and the time went to one thread and to stragglers.
