# The steps of a search for traces

Figures are **(m)** measured, **(c)** computed or **(s)** simulated.

**The problem.** [At full size](time-after-homes.md) no search for twenty traces took under 500 ms, even on an idle cluster. They are an eighth of the class that sets the main number, so they set it once queries no longer queue for a core.
[Earlier work](trace-search.md) had logged the steps of searches only on a small store.

**The result.** Four causes were found and changed. **That a search now takes under 500 ms is not shown:** the one run at full size had far too few cores, so only its steps and counts mean anything.

## The roofline

A search is a page of spans, a round of probes, the footers of the files that those lead to, and their rows. The probes of far days run beside the last two.
Each GET waits a median of 30 ms with a p99 of 150, and is sent again after 30 and 60 ms. A round of 20 then takes a median of 69 ms, one of 200 takes 92, and one of 680 takes 103 (s). No CPU time is counted.

| rounds of the page | footers in memory: p50, p99 ms (s) | footers from the bucket |
|--:|--:|--:|
| 1 | 250, 316 | 343, 415 |
| 2 | 321, 399 | 414, 498 |
| 3 | 392, 479 | 485, 574 |
| 4 | 463, 557 | 557, 655 |

So the target allows **a page of two rounds, with the footers in memory, and 100 ms of everything else.** The 700 probes are not the obstacle, as long as they take one round.

## What the steps showed

These are 15 searches on three nodes, with all 3,000 services, the month and the true rate. The build was at `opt-level = 1`, and had the first two changes below. None of the run's 82 checked answers was wrong, and one search for an absent word timed out.

| the search | its steps (m) |
|---|---|
| Common matches, up to now | The window finds the spans, and one round reads their ids. Then flushed files' filters and rows, beside the probes: three rounds |
| Rare matches, up to now | The window has 4 or 5. A wave reads 8 row groups and 0.6 MB, of 10 and 27 that were open. A second wave reads 2, or 20 |
| A day that ended six hours ago | Three waves of 7, 21 and 4 row groups, each after a round of footers, and a round of lists. The second wave left it with 59 spans of 60. Then probes, footers and rows |

## The changes

| | the cause | the change | what it gains alone |
|--:|---|---|---|
| 1 | 700 probes and their repeats all went through one node's two threads for transfers | Each day's go to a peer, and the asking node keeps what that finds as it keeps its own (`scan/src/look_up/probes.rs`). If the peer fails, nothing is kept, and the look-up makes them itself | On six nodes, five sixths of that work leaves the asking node (c). It costs 25 calls. Peers have few GETs in flight, and so repeat them eagerly: about 1.5 requests for each in place of 1.2 (s) |
| 2 | A tag may be in a span's events. The window has no events and summaries do not count them, so **no search by a tag used either.** `error=true` also did not keep to the row groups of errors | The page asks only for a tag's usual place. A second page looks in the others, as far back as the first reached, while the traces are read (`query/src/traces/search.rs`). Footers also judge a severity within an `OR` | The five searches for errors had pages of 0, 0, 1, 1 and 2 waves (m), and the second page of the one that I traced ended before its spans were read. There is no run without it |
| 3 | A first wave was sized in rows, for pages of whole rows. A page of ids has three narrow columns, so it stopped at half a megabyte | From a remote bucket, a wave that only guesses takes the open row groups up to 4 MB | By the logs above, one wave of the two in the search with 10 open row groups, and a first wave of 15 or 27 in place of 7 or 8 in the others (c) |
| 4 | Homes kept 14 hours of footers of both signals, and a search is of up to a day | Spans' footers are an eighth of the bytes (m), and now rank at a quarter of their age | Their whole day fits on six nodes of 8 GiB, and logs keep 12 hours (c). That is two to four rounds for a search of yesterday evening |

The second has a price. If a tag is only ever in events, as `exception.type` is, the first page finds nothing and the second follows it. If the second page changes the traces, they are read twice.

## Not built

| | why |
|---|---|
| Ending the page once twenty traces are sure | **The best next step.** It lists three spans for each trace, and often spends its last wave on spans that are never used. A scan would have to say how far its rows are final. Asking for fewer spans would suit only traces that have one match each, as the benchmark's mostly do |
| Sending each GET twice at once | A round of 20 takes 51 ms in place of 69, and a search of five rounds 318 in place of 414 (s). But it adds half again to the GETs of nodes that are short of cores, and the simulation takes two waits for one object to be independent, which no real bucket was seen to be |
| Far probes only after the near ones | They would end 75 ms later, at about the time of the rows, and the scan would need a hint of where the traces are. Peers take them off the asking node without one |
| An index of the traces that cross days | A new trace would still have to be sought in every older day, and most searches are for new traces |
| Reading pages of spans in place of row groups | It needs a checksum for each page. The rows are 9 to 46 MB (m), spread over all nodes, and take one round either way |

## Other ways of asking

A trace by its id took 3.0 to 3.7 rounds and 60 GETs, an id or an address 4.2 to 4.4 rounds, and an absent word 2.0 (m, means of 8 to 12). Nothing was changed for those but the third and fourth rows above.
SQL's `trace_id IN (…)` and the summaries of Jaeger's API use the same look-up, and so share their probes too. The web UI's page of a trace asks for the spans and then for their logs, which is two such queries in a row. None of those was timed.

## Wrong guesses

- I took the probes for the main cost, because they are most of the GETs. The page has more rounds than all the rest, and it alone varies.
- I meant to prune `error=true` by footers alone. That helps merged files, but flushed ones mix errors with other spans, and the window still could not answer.
