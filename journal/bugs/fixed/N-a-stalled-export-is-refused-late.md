# N: An export whose body stalls is refused after 70 s, not 60

- **State:** fixed
- **Test:** `tests::an_export_that_stalls_or_trickles_is_refused_after_a_minute`

## How it showed
A check from outside sent an export's headers and one byte of 99. The 503 came after 70.00 s. A body that trickles would have had 120 s.

## Cause
A refused body is [read to its end](N-slow-refused-body-is-reset.md), with a time limit of its own. That began only once the body had missed its first.

## Fix
A body has one deadline, from its headers, whether it is read to be stored or to be thrown away. For a query that lacks a key, that is a query's 30 s.

## Cost
A sender that is still sending at the deadline may see a reset in place of the 503.

## Review
A second engineer stalled one export over a socket, and trickled two, one of them in chunks. 62a37f9 answered after 70, 120 and 120 s, and the fix after 60 s each. The test fails if the refused body gets a deadline of its own.
