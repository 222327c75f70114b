# WR4: A gateway's 404 makes sound ids count as lost

- **State:** fixed
- **Found by:** a tester of c796b1d, on real processes
- **Test:** `only_the_buckets_own_404_says_that_an_object_is_absent`. It was seen to fail with the fix switched off.

## How it showed
A gateway without a route answered 404 for some milliseconds. Spans that came again then, and five seconds later, were stored twice. A merge of ids in such a moment forgot them for good.

## Cause
Any 404 was taken for a missing object, and the empty page was cached.

## Fix
The clients of the bucket turn a 404 that does not say `NoSuchKey` into an outage, for every caller (`store/src/absence.rs`). A HEAD's 404 has no body, so a GET follows it.

## Cost
A HEAD of an absent object takes two requests. A store whose 404 does not say `NoSuchKey` cannot be used.

## Review
A second engineer ran two nodes under load through spells of a gateway's 404s, before and after requests took effect, and of late requests and replies. Every record was stored once, and no node ended.
