# E05: A span, or a log with a uid, is doubled if a Collector changes anything else in it

- **State:** fixed
- **Test:** `identities::a_record_that_names_itself_is_known_whatever_a_collector_adds`, `a_span_keeps_its_id_whatever_a_collector_adds`, `a_log_with_a_uid_keeps_its_id_whatever_a_collector_adds`

## How it showed
A span that passed two gateways, each of which added its name to the resource, was stored twice. So was a log with a uid that came again with a new observed time.

## Cause
The id was a hash of all the bytes of the record and its origin.

## Fix
A span's id covers its service, trace id, span id, parent, start, end, kind and name. A log's covers its service, uid, stated time and body, or its event name if it has no body. Careless senders reuse ids, so those alone are not enough.

## Cost
Two records in different blocks that agree in all of that are one record, whatever their attributes. The ids of logs that state no time are ordered by the first 8 bytes of their uids.
If those are random, each look-up reads another page of the index, which is slow once the index has outgrown the leader's cache.

## Review
A second engineer found two ways to lose a log in silence, and both are closed. Events without a body that shared a uid and a time were taken for one, whatever their names. And a uid of empty bytes, or an empty array or map, counted as a uid.
A sender that reuses a uid with the same body, and states no time, still has one log stored for all of them. [Random uids without a time](../N-random-uids-without-a-time.md) make writes slow once there are millions.
