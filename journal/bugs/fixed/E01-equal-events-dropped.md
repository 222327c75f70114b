# E01: Different events with equal bytes are acknowledged, and one is stored

- **State:** fixed
- **Test:** `identities::equal_events_beyond_the_first_are_counted_as_rejected`, `equal_events_are_acknowledged_no_more_often_than_they_are_stored`, `a_match_that_chance_could_explain_is_never_silent`, `trainticket::without_keys_each_line_is_either_stored_or_counted_as_rejected`

## How it showed
Eight senders each sent one equal line, with a time in milliseconds that had been through a double. All got a plain 200, and one row was stored. So it was with Windows' ticks, and with replicas' heartbeats.

## Cause
Any digit below the microsecond, or any 16 times, passed for proof of a retry, and a match was acknowledged in full.

## Fix
No server can tell such an event from a retry, so it is still left out, but no longer in silence. Unless the match rests on a key, a uid, a span or times that chance cannot repeat (`dedup/src/evidence.rs`),
the reply counts the records as rejected, says that an equal record is stored, and names `log.record.uid`. That holds for a copy that shares a flush too. A request's receipt keeps the count, so its own retry is told again.
The test on real data expects every repeated row again, when it sends keys.

## Cost
A change of protocol: a true retry of a few logs, or of logs with coarse times, now gets a `partial_success`, which clients log. `stratum_ingest_rejected_records_total` counts those under a reason of their own.

## Review
A second engineer compared the code with the rule, and the replaced tests with the old ones. The checker, the simulation and `retries::` are as strict as they were. The test on TrainTicket had stopped sending spans without a key,
which it does again, and its count of rejected lines would have been wrong after any retry.
