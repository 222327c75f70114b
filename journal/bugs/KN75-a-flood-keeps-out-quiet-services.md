# KN75: In a flood, a quiet service's large requests are refused too

- **State:** partly fixed
- **Test:** in `ingest`, `tests::admission::a_flood_that_is_refused_unread_keeps_out_no_connection_of_a_quiet_service`, which was not run without the fix; open: `known_issue_a_flood_keeps_out_the_large_requests_of_a_new_connection`

## How it showed
[From reading](../admission.md#still-wrong). The storm benchmark does not show it, since its quiet sender's requests are small.

## Cause
A request's service is known only once it has been read. Beyond a budget for reading in vain, all of a tenant's requests of over 32 KiB were refused unread.

## Fix
A connection remembers whether its last request was admitted and of a quiet service. Such a connection's next request is read in a flood too, and judged by its service.
Each admitted request earns just one such read, so a gateway's connection cannot make the node read the flood.

## Still open
A new connection has no history, and nothing in a request's head names its service. It is refused with the flood until one of its tries falls within the budget.
A node whose queue for decoding or whose memory is full refuses all large requests of the tenant that fills them.
