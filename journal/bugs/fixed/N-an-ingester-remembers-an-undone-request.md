# N: An ingester that outlives a restore acknowledges a resent request, and does not store it

- **State:** fixed
- **Test:** `accidents::copies::an_ingester_that_outlives_a_restore_stores_an_undone_request_again`, which failed without the fix. The set `restored` of [the checks from outside](../../outside-checks.md#runs-on-3207f60) showed it

## How it showed
In seed 61040 of the check from outside, on 3207f60. The whole store was put back from a backup while an ingest-only node ran on, which [the guarantees](../../../docs/guarantees.md#no-accident-destroys-data) allow.
The 25 requests that the restore had undone were then sent to that node again, as one would to fill the gap. Each got a plain 200, and none of their 250 lines was stored, with or without a key or a uid.

A small case has a leader, an ingester and one log with a uid. The ingester acknowledges it, the leader is killed, and after one of these it is sent again:

| what undoes the request | the ingester | 3207f60 | e3ae1b8 |
|---|---|---|---|
| a restore of the whole store | runs on | 200, **not stored** | the same |
| the same | runs on, and first makes another write under the new leader | 200, **not stored** | the same |
| the same, then `stratum recover` | runs on, and logs that the store was restored or recovered | 200, **not stored** | the same, without that line |
| its file and the catalog are lost, then `recover --keep-all` | the same | 200, **not stored** | has no such flag |
| a restore of the whole store | is restarted | stored | stored |

## Cause
To save work, an ingester remembered the last 32,768 requests that it had stored, and answered a repeat from that memory, whichever history the store now had.
After a plain restore an ingest-only node need not even notice, so it could not have known when to forget them.

## Fix
It forgets a request as it answers it (`ingest/src/copies.rs`). A copy that comes while the first is under way still shares its answer. A later one goes to the leader, as it would through any other node.

## Cost
A retry of an acknowledged request waits for a batch and a call to the leader, and is a 503 while there is no leader. It still uploads nothing.

## Review
A second engineer found no way in which it doubles a retry. A request without an id was never remembered, and the id of any other is committed before it is answered.
Three clients at once sent each of 150 requests twice to one ingester, with fine times, 16 coarse ones or a key, and every log was stored once.
So it was with bucket writes of 0.9 s and clients that hung up after 1 s and tried again. That storm ended in 11 and 12 s, against 14 s on 3207f60, on a busy machine. One of the two runs had 133 replies of 503, whose cause was not looked into.
