# Loki's query API

## The problem

Stratum took Loki's pushes, and nothing that speaks Loki could read them back. Of 50 public dashboards, 21 mix logs with other sources, so our own cannot replace them. The rule was that an answer is what Loki would give, or a 400 that names the form.

Neither Loki nor Grafana could be run. Someone else wrote an evaluator from Loki's documents first (`tests/e2e/python/logql/`), and it was not changed for this work.

## What is stored

The body of a pushed line of JSON was only its message, and its members were attributes among the structured metadata. LogQL needs the line, and needs to know which attributes were sent.

| option | for | against |
|---|---|---|
| Make the line the body, as for an OTLP log without a level | Nothing is stored twice | `body`, patterns and every search of words change for stores that exist |
| Rebuild the line from its fields | Nothing is stored twice | Spaces, order, escapes and nulls are gone, so `\|=` would be nearly right |
| A hidden column | Searches would not show it | A new format, which releases that merge beside us would drop, and which purges do not search |
| **An attribute, `stratum.pushed_line`** | No new format. `*:value` and so purges reach it. Summaries know where it is absent | The text is stored twice, and shows among a row's fields. The cost in bytes has not been measured |

The keys of the metadata are a second attribute, and not the metadata itself as one JSON text. A stream has few sets of keys, so summaries count by that attribute, where a text with a trace's id in it would be hidden.

Ids come from what was sent, so they did not change. A test sends one push to release 0.3, to a new node beside it, and again after the upgrade.

## Where the stages run

Searches parse JSON and logfmt too, but they forgive: they find an object anywhere in a line, and a pair after a colour code. They also cannot say which of two equal keys wins, or list all fields. So compiling `| json` to them would have been nearly right.

- **On the node that was asked, over pages of rows.** It needs no change to scans, but it is a second engine: no peers, no cached aggregates, and paging of its own. It was not built.
- **As one scalar, `Stages`,** from some columns to a text. Scans group by it or test it as they would any other. This was built, with 30 lines in `scan`. A peer of 0.3 refuses it, and its share is done elsewhere.

Selectors, line filters and the tests of stored labels still become plain predicates, so indexes and summaries judge them. If what is left reads only labels, rows are grouped by those columns, and the same program runs once for each group.

## Windows are one nanosecond off

Loki's windows are `(t - range, t]`, and our periods are `[start, end)`. A bucket whose origin is 1 ns is exact, and no summary can answer it. Ignoring the difference is wrong for every sender whose times are whole seconds.

So a chart is two requests: the counts by period, and the rows whose time is exactly an edge, which are then moved. The second reads the time column of each row group that spans an edge. That is at most one group for each edge and service (computed), but on a wide selector and a short step it is a scan of the time column of everything.
[Summaries now rule out most of those edges](loki-from-summaries.md).

## A name can stand for many keys

`k8s_pod_name` may be `k8s.pod.name`, `k8s_pod_name` or `k8s/pod-name`, and nothing lists the keys that are stored. Trying every spelling takes 4^n columns and still misses some. Sampling the keys would be nearly right.

One count, from summaries, asks whether any selected row lacks the two usual spellings. If none does, the label is those columns. Otherwise the scalar looks in the whole map, which is exact and slow. It is slow whenever some selected stream simply lacks the label.
`labels` and `series` had the same trouble, and read the resource of every row. [Summaries now list their streams](loki-from-summaries.md) for both.

## What was measured

One node on a folder, 1.18M logs of Kestrel over three hours, a range of two hours by the minute, and the median of seven requests that each end a minute earlier. The older crates were built at opt-level 1 and the two new ones at 3, on a machine with a load of 60 on 32 cores. So these only show the order of things. It has not been timed on the main benchmark.

| query | LogQL, ms | the equal search, ms |
|---|--:|--:|
| the newest lines of a service | 21 | 19 |
| the same with `\|= "timeout"` | 37 | 32 |
| a count by `detected_level` | 14 | 11 |
| a count by `host_name` | 88 | 89 |
| a count with `\|= "timeout"` | 26 | 22 |
| a count by a field of `\| logfmt` | 74 | 34 |
| `labels` | 820 | none |

The aim was within a fifth. Counts by level and parsers miss it here, and at full size the request for the edges will matter more than it does in a store this small.

Of 271 public queries, 267 are answered. The other four are not LogQL. Seven needed functions in templates, which is why those exist.

## Wrong guesses

- That a chart by the minute would fall straight onto rollups. The end of the window was the only hard part of it.
- That the attribute could be called `stratum.line`. The lines of files already use that name.
- That a busy node's forwarding would need nothing. It dropped the header that chooses the reply's form, and would have passed on an old peer's 404.

## Doubts

The evaluator gives `absent_over_time({a="b", c=""})` the label `c=""`, and so do we. Elsewhere an empty label is no label, and Loki may drop it.
The functions of templates, `index/stats`, `index/volume`, and `json` with paths on a broken line follow our own reading, and the evaluator does not judge them.
