# N: A bucket whose reads take four seconds takes no more writes

- **State:** fixed
- **Test:** `sickness::a_bucket_whose_reads_take_four_seconds_still_takes_writes`

## How it showed
`progress::a_query_stops_when_its_reader_hangs_up`, which slows the bucket's reads down to 4 s and then writes, got a 503. The leader had resigned, since "writing the catalog took over 10s".

## Cause
The leader had just begun to [look for its previous commit](../N-endpoint-pointed-at-a-copy.md) beside each new one. It gave that look up after 2 s, and the next after 4 s, so the third could not answer within the commit's 10 s.

## Fix
The first look stays open while the others are tried, and any may answer.

## Cost
None.

## Review
A second engineer read the change, and found no fault. No other case was run.
