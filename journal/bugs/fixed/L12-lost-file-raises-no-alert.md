# L12: A lost data file is neither logged nor alerted on

- **State:** fixed
- **Test:** `operation::alerts::a_query_that_meets_a_lost_file_is_counted_and_logged`

## How it showed
A query failed on a file that was gone from the bucket. The node logged nothing, and `StratumDamagedData` stayed silent.

## Cause
Only wrong checksums were counted.

## Fix
Every read by a query or a merge that finds an object missing, damaged or undecodable raises `stratum_store_lost_reads_total`, and the log names the object.
`StratumDamagedData` watches that too. A file that nobody reads is still found only by `stratum verify`.

## Cost
None.

## Review
A second engineer reran the first case, which held. But one reply to a merge that was spoilt on its way raised the same counter, for a sound file: see U04.
