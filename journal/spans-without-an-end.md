# Spans without an end

## The problem

OTLP has no way to leave an end out: it is then 0. We subtracted the start from it, and stored minus 57 years. One such span among 99 of 100 ms made `avg(duration)` minus 208 days, so a rule on the mean stopped firing, and six made `sum(duration)` overflow. An end in milliseconds or seconds does the same. Independent testing found it (VA3).

Such spans are already stored, in rows and in summaries, and a span's id is a hash of its duration among other things.

## Options

| option | why not |
|---|---|
| Reject the span | It loses a record that may be the only trace of a crash, and mends no stored row |
| Store 0 or NULL from now on | It mends no stored row. It changes the span's id, so a retry across an upgrade is doubled, and `/api/v3` could no longer give the end as it was sent |
| Read it as 0 | Nothing downstream would meet a NULL. But it lowers every mean and percentile, and matches `duration<1ms` |
| Read every negative duration as NULL | The manual promises negative durations, and people use them to find clocks that were set back |
| Read it as NULL if start plus duration is 0 | Exact for a missing end, but it needs the column of times wherever durations are read, and misses an end in the wrong unit |
| **Read it as NULL if it is below minus ten years** | Chosen. It is a function of the one column, so `GroupReader::read` applies it for scans, blocks and peers alike. Nothing stored changes |

## What had to follow

- **Summaries** count all negative durations in one bucket, and already left any output of that bucket to rows. A comparison of it may now also be NULL.
- **The search for the slowest spans** prunes by footers and summaries, and had never met a NULL. SQL's `DESC` puts NULL first, and a search's `sort` puts it last, so the top-k has a score for NULL: the best or the worst. Where it is the best, a row group whose least stored duration is such a one cannot be ruled out, and summaries are asked for `(duration < bar) IS NOT TRUE`.
- **The order of NULL** is a new field of `SortKey`. The first plan was a leading key `duration IS NOT NULL`, as other columns have. By reading, a peer of release 0.3 would then not have taken the request for a top-k, and would have panicked on its task. It skips the new field, and yields no NULL.

`query::tests::unended` compares 15 outputs under 7 filters with a plain table, with and without the window and a peer.

## Left

An end beyond the year 2262 still gives the largest duration, as the manual says. "Find the cause" takes an unknown duration for 0, since without the span its caller would seem unanswered.
