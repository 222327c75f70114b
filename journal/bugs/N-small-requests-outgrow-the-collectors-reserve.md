# N: Small requests outgrow the room that the Collector's script reserves

- **State:** open
- **Found by:** a tester of the fix of CL4
- **Test:** `go::collector::outages::known_issue_requests_of_one_span_outgrow_the_room_that_the_script_reserves`

## How it showed
Stratum was down and the disk full. A program sent one span to a request, until the Collector refused one for want of room, with its queue of 2 MiB 57% full. After a restart, 4,938 of the 4,991 acknowledged spans were stored.
With 20 spans to a request, or with requests of up to 30 MB, the queue filled within its room and nothing was lost.

## Cause
A queue counts only a request's records. But it stores its headers too, in pages that are half empty: here 5.3 times what it counted, where [the script](CL4-the-collector-loses-its-queue.md) reserves three times.

## Still open
It takes a full disk, and some 300,000 such requests in the smallest queue that the script chooses, or ten million in the largest.
No factor is a bound, since headers can have any size, and twice the factor would halve every queue. Collector 0.165 has no setting that keeps them out of the queue, but for `include_metadata: false`, which would lose `Idempotency-Key`.
