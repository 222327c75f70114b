# The web UI

Its reader has just been woken, and has never seen Stratum. Each choice was judged by how soon they reach the cause, and by
whether the web UI could mislead them. Unless a line says otherwise, numbers are from one node on a local folder with 1.5M of
Kestrel Pay's records over three hours, in headless Chromium without a GPU, on 32 cores at a load of 30 to 60. Each is one run.

## The incident could not be seen

The first histogram stacked the levels, as most do (941d964, "Add the web page, served from inside the binary"). I had put
errors at the bottom, and expected that to be enough. In the first screenshot the incident, which triples them, moved a red
stripe from about one pixel to about two: errors are 1 to 3% of the lines.

| option | verdict |
|---|---|
| a logarithmic axis | not built: stacked heights stop meaning shares |
| open on `level:error` | not built: a search that nobody typed, and an empty page for a healthy system |
| **a lane for errors above the bars, on its own scale** | costs 32 pixels, and the step is plain at a glance |

"What is different?" needs a selection, and a drag already zooms. So the button chooses one: the run of bars most above the
mean, in errors if that is beyond chance and otherwise in volume. It found the generator's 30 minutes to the bar, and with
`level:error` all four troubled services were among its first five findings.

## What "worst first" means

The places, among 2,998 services, of the four that the generator breaks:

| order | places |
|---|---|
| errors | 1, 3, 4, 5: the busiest service is second, with its everyday 1% |
| share of errors | 2, 15, 21, 60: behind services that had a few spans and one failure |
| **errors times their share** | 1, 2, 3, 4 |

It ignores latency, so that the table does not reorder when the percentiles arrive. A click on p95 sorts by that.

The first sparklines all fell at their right-hand end, so every outage looked as if it were passing. The last bucket was
simply not over. Counts in a bucket that sticks out of the range are now scaled up, or left out if under a quarter is inside.
The histogram is not scaled, because its bars must add up to its total.

## One snapshot

The rows, the histogram and the fields must agree. Asking for the status first would let all three run at once, but then the
browser's clock would decide what "the last hour" is, and the rows would wait for one more round trip. So the rows go first, and
the rest is asked of their snapshot and range. The histogram waits for the rows: the medians of seven were 31 ms for rows, 22 for
the histogram and 9 for the fields. The cost is real when the rows are slow, as in a search for something rare.

A live tail starts from that same snapshot. Its rows are listed as they arrive and not by time, because a record that is
days late would otherwise be filed where nobody looks. They are added to the histogram in the browser, so a tail costs one long
poll and no repeated counting. Its first search has no end time, or a record stamped in the future would be in neither part.

The list of fields comes from the newest 1,000 rows, and says so. Those once showed 32% for a true 3.9%, so a field that is open is counted in
full, and its shares are marked until then. Counting every field would be a query for each, at every search.

## The heat map

Its cells are `stats count() by time(…), bucket(duration)`, so it needed no route of its own, and summaries answer it. The rows are cut at 1, 1.5,
2, 3, 5 and 7 times a power of ten. Even steps of a logarithm would look smoother, but these are edges of the summaries' buckets, so the counts
are exact, and a selection reads as "1 s to 5 s". The colour is logarithmic, because the spans that matter are often a thousandth of the rest.

## What each view costs

`bench/views.py` sends the 65 requests of all the views, one at a time, and holds each to [its class's aims](../docs/benchmarks.md). Two nodes and
the S3 stand-in shared 8 cores, with 64 MiB of cache each, no crowd and no ingest. `dense` was two hours at its true rate, and `wide` 50 seconds, with
no past. **Those aims are for a p99 among 200 people, over days, so this can show a miss and cannot show that they are met.** Each request went twice,
and a cell has the worse time, with the MB and GETs of the first. Neighbouring requests share caches.

| | `dense` | `wide` |
|---|---|---|
| histograms, counts by service or level | 153 ms at most | 260 ms at most |
| one service: rows, values, charts, heat map, its page | 248 ms at most | 177 ms at most |
| the newest 300 logs, of all services | 375 ms, 9 MB, 49 | 684 ms, **92 MB, 486** |
| their fields, from the newest 1,000 | 174 ms, 3 MB, 13 | 615 ms, **157 MB, 830** |
| the oldest 300 | 457 ms, 15 MB, 65 | **1,285 ms, 404 MB, 1,800** |
| the slowest 300 spans, of all services | 294 ms, **73 MB**, 244 | 339 ms, **51 MB, 312** |
| the same, of one | 321 ms, **56 MB**, 209 | 253 ms, 16 MB, 86 |
| every service's p95 | 93 ms, 0.3 MB, 6 | 497 ms, **249 MB, 1,856** |
| the heat map of all services | 94 ms | 336 ms, **292 MB, 1,783** |
| a trace; its logs | 207 ms; 194 ms | 169 ms; 380 ms |
| suspects, of a spike or a region | 0.4 to 0.9 s | 1.1 to 1.6 s, and **2.1 s** once in 20 |
| fields that differ | 0.7 s | 1.5 s |
| the service map | 0.6 s | **2.3 s**, 1.3 GB |
| patterns of all logs: first answer, last | 0.8 s, 5.7 s | 0.6 s, 20 s |
| patterns of all errors | 0.4 s, 1.2 s | 0.4 s, 5.2 s |
| all spans `in_trace:(status:error)`, counted | 0.3 s, 20 s | 0.3 s, **out of time at 60 s** |

Bold is a miss. On `wide` the newest and oldest spans, their fields, and the lines of p95s miss by their reads too. Every miss there names no service:
one moment of 3,000 services lies in hundreds of row groups, and their durations in as many segments. A scan's first answer may have no rows yet.
Suspects named the generator's troubled services first, all four of them on `wide`.

Listing the requests found four that summaries could not answer, or not cheaply:

- The pinned range lost `round`, so charts and patterns stepped by 15 s, which cuts through the summaries' periods.
- A service's page asked each version's `min(time)`. Counts by step put the marker on the same bar.
- The sidebar counted the names of all services' spans at every search. It now does so unasked only for one service.
- The first page of rows showed nothing until it was whole.

## Large results

Rows are all one height, and only those in view exist. Scrolling was timed over 300 frames; 16.7 ms is the display's own pace.

| | to load | heap | frames at 120 px each: p50, p95, worst | at 2,000 px each |
|---|---|---|---|---|
| 100,000 rows | 5.5 s, scrolling without pause | 56 MB | 16.7, 16.7, 16.8 ms | 16.7, 16.7, 33.4 ms |
| 30,000 spans of five attributes | 1.0 s, the web UI's own load included | 29 MB | 16.7, 16.8, 33.4 ms | 16.7, 16.8, 33.5 ms |

Filtering those spans by text took 70 to 131 ms. A tail kept up with 3,000 records a second coming in, and a selected row stayed on the same
pixel while 11,900 arrived above it.

## Log content is hostile

React escapes text, but one mistake would be enough. The policy requires Trusted Types and allows none to be made, so assigning
to `innerHTML` throws; a test does so. CodeMirror adds a `<style>` element, which usually forces `unsafe-inline`. In a shadow
root it uses a constructed style sheet, so it lives in one. It is 379 of the web UI's 801 kB of script, and loads only with SQL.
The search box is a plain input, to keep the first load small. In CSV, text that a spreadsheet would run as a formula gets a leading quote.

## Do the tests bite?

The incident test brings its own small shop, because the generator's incident strikes every release alike and so has no bad one to find.
Four faults were put in on purpose, and each failed its test: a histogram without the snapshot, a tail that drops its cursor after
an error, a tail whose first search ends at the present, and requests that are not cancelled. No test sleeps or asserts a time. With
both nodes, the bucket and Chromium on one core beside five busy loops, all passed in 97 s; with the cores free they take 26.

Partial and stale answers are put in by the test between the web UI and the server. That the server sets those flags is tested elsewhere.

## Not done

- Only Chromium has been tried, at 1,440, 720 and 390 pixels, and with a mouse: a finger cannot drag a selection.

## The code that lost

- The histogram without a lane for errors, and the sparklines that fell: 941d964.
- No other option above was committed.
