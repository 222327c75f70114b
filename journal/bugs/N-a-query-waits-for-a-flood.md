# N: A query that connects as a flood begins is answered up to 3 s after its timeout

- **State:** open
- **Test:** `lobby::tests::known_issue_a_client_that_connects_as_a_flood_begins_waits_past_a_short_timeout`

## How it showed
In a check from outside. A client with a valid key connected in the first half second of a flood of connections without one. Its query, with a `timeout_ms` of 900, got the right answer after 3.0 to 3.4 s, in three floods of three.

## Cause
The fix of [M03](M03-keyless-clients.md) bounds the connections that have yet to show a key. A newcomer waits up to 3 s for a place, and only then is its request read and its deadline set.

## Still open
No fix has been tried. Until those inside have had time to show a key, a flood looks like many honest clients that reconnect at once. Without the wait, a third to two thirds of 2,000 such clients were cut off.
Counting the wait against the deadline would only turn a late answer into a late 504. Connections that are open already, and those that come once the flood has been noticed, do not wait. Keep connections open.
