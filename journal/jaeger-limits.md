# Jaeger's API: no dropped condition, no outlier, no unmarked estimate

Each of these was a 200 that misled, or a failure that one trace brought on everyone.

## A parameter is applied or refused
`query.filter` got every trace in the range. So did a mistyped name, a second `service`, a condition beside `traceID`, and `query.attributes[key]=`.
A list of allowed names for each route would let a name be listed and never used. So reading a parameter removes it, and whatever is left is refused (`Parameters::read`).
Jaeger's older UI passes its page's whole query string on, so `uiEmbed` and its like are let through. We refuse `query.filter` and do not apply it: its language is still changing, and Jaeger's UI does not send it.

The test of the OpenAPI description had been sending each path parameter in the query string too. Nobody had noticed, for the same reason.

## One huge trace
A trace of 100,000 spans failed every search that matched it, on a node of 2 GiB.

- Summaries are added up from eight columns as they stream past. Only the count of orphans needs memory, 18 bytes a span, and it is dropped for a trace that outgrows that.
- Finding the ids listed 16 times more spans on each round, without end. A round now excludes the traces that were found.
- For searches that give whole traces:

| option | |
|---|---|
| Leave the trace out, with an entry in `errors` | Version 3 has no such list, and the outlier is often the trace that is wanted |
| A fixed cap on a trace's spans, as Jaeger's `max_trace_size` | It would cut answers that fit today |
| **Halve the largest traces until the answer fits, and warn** | An answer that fitted is unchanged, unless its spans took over half of the query's memory. The JSON may be written several times |

## The schema of Jaeger's UI
From 2.23 the UI refuses a whole answer for one empty list, one attribute without a value or one link without ids. The last two conflict with giving a trace as it was sent, on the same URL: the UI sends nothing by which to know it.
Jaeger's own `raw_traces` settles that. The default fits the schema, and `raw_traces=true`, which our UI and command line send, is as sent. This narrows a promise of release 0.1 for those two oddities.

## Tags in events
`exception.type` found nothing, by an old choice: "every search would have to read every event". A search that finds nothing is worse than a slow one. It uses the search language's test of members. What that costs a search by tag was not measured.

## Estimates and stale answers
Only our own headers marked them, which Jaeger's clients never show. A stale trace now has a warning on its first span, since both UIs show only those of spans.
Version 3 had it too, as the attribute `@jaeger@warnings`. That changed an ordinary span whenever the leader was away, though it is promised as sent, so there only the header is left.
A dependency has no place for one. So the counts are exact unless the client says `sample=true`, and a range of over 50 million spans is refused at once. That number is a guess at what could never be joined in 30 s.
The cost: Jaeger's UI cannot add a parameter, so on a busy store its graph needs a shorter `dependencies` lookback or a proxy that adds it.

## A service that Kubernetes names
Once a node named a service after Kubernetes' attributes, the lists had that name and a trace, which is rebuilt as sent, showed `unknown_service`. The older routes and the summaries now apply the same rule.
A span that release 0.1 stored is shown by the new rule too, but is still listed and found as `unknown_service`.
