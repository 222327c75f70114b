# N: `bucket(duration)` puts every span of over two hours at 7,000 s

- **State:** fixed
- **Test:** `search_corners::a_span_of_a_day_has_its_own_bucket`

## How it showed
A span of 292 years was counted under 7,000 s. The documents say that a duration is rounded down to 1, 1.5, 2, 3, 5 or 7 times a power of ten.

## Cause
The list of edges ended there.

## Fix
It goes on to the longest duration, in the web UI's heat map too. The documents now say that what is below a microsecond is in the bucket 0.

## Cost
The SQL that is shown for `bucket` is longer. While a cluster is being upgraded, older nodes still use the shorter list.

## Review
Summaries have always had buckets up to the longest duration. A second engineer had e3ae1b8 and 646a48f each write and summarize 20,000 spans, at and beside the edges.
This build counted them rightly in all 85 buckets, by the search and by the SQL that it shows. The test failed on 646a48f.
