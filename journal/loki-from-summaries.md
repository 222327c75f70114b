# Loki's edges and labels, from summaries

**The problem.** Two parts of [Loki's API](loki-queries.md) cost by the row, where the equal search costs by the period.

- A chart's second request, for the logs that lie exactly on a window's edge, read a row group for each edge and service. A day of `dense` by two minutes is about 5,800 (computed), where the search reads none.
- `labels`, `series` and `index/stats` read every selected row, at 0.7 µs each (measured). Grafana asks for the first when Explore opens, and for the last at each edit of a query.

## Edges

| option | why not |
|---|---|
| Ignore the nanosecond | It is wrong for every sender whose times are whole seconds |
| A field "is on an edge" in every shape | It answers any chart without rows. But senders of whole seconds would have up to five times the attribute sets, whether or not anybody uses LogQL |
| A term for the few rows that are on an edge, and a flag in the footer that says it was counted | The smallest. But a summary's part with no keys is not written, and a look-up takes that for no rows. So an older summary would silently have none |
| **A term for the rows that are *not* on an edge** | Chosen |

A service's period has no row on an edge if that count equals its total. A summary of release 0.3 lacks the count, and so disagrees with its total and is scanned. So does any period that a merge has mixed. It needs no flag and no feature level.
There are five such terms, for a second and for each resolution. Each is as large as the totals, which is one term among a service's hundreds or thousands.

The terms only rule periods out. What is left is scanned as before, so logs with only milliseconds gain little: a service of 3,000 logs a second has three on each edge (computed). With microseconds one edge in 300 has any.

## Labels

A segment already has each stream's pairs. So the whole resource became one more field of summaries, gathered when they are read, and LogQL's stages run once for each stream. Nothing new is stored.
If any value of a stream is hidden, that service's rows are read. Summaries drop keys of over 255 bytes without a mark, so those no longer give a label from rows either.

The newest rows have no summary. Their resources are now read as a dictionary, so the stages run once for each stream there too.

Summaries have no lengths of lines. `index/stats` therefore multiplies its exact count by the mean length of the newest 1,000. Loki documents its own figure as an approximation. `index/volume` ranks series by their bytes, and still reads the rows.

**Not built:** a segment of all services' keys. It would make `labels` one read an hour for the whole company, where it is now one for each service.

## A wrong guess

I read resources through `Rows`, whose length is that of its column of times. None had been read, so every dictionary was empty. The first test found it.
