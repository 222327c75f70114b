# Answers so far

**The problem.** A regular expression over a week must scan, and may take a minute. The person saw nothing until the end, could not tell
a minute from an hour, and so could not decide to narrow the search. Every line must be a whole answer, for SQL as for searches.

| | |
|---|---|
| Send each route's increments, for the client to merge | Every client would need every route's merge. SQL's has none: a ratio or a `HAVING` is not a sum |
| Ask for slices of time, newest first, and merge those | Each slice prunes and opens files again, the cache of aggregates is cut at the seams, and SQL cannot be sliced |
| Have each operator give its state so far | DataFusion's cannot, and each new route would need its own |
| **Keep what the scans yield, and run the same query again over that** | **Chosen.** A preview is the ordinary code with a scan that replays. Any route and any SQL has one, and the exact answer takes its usual path |

The price is that a preview does the query's second half again: planning, merging and sorting. So a recording is merged at 4 MiB, stops
growing if that does not halve it, and a pause is at least four times the preview before it. A query that ends within 0.3 s has no
preview, and pays only for holding its batches a little longer.

`progress` is rows searched over rows searched and left. A file that has not been opened counts whole, so it starts low and speeds up.
Counting the rows that footers rule out as searched would take a search of one service to 99% at once, and leave it there.

**Not done.** SQL that works on bodies above the scan, such as `GROUP BY regexp_match(body, ...)`, yields rows that cannot be merged,
so its previews stop changing after 4 MiB of them. Recording above its partial aggregate would cure that.
