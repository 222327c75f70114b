# N: A query that connects as a flood begins is answered up to 3 s after its timeout

- **State:** partly fixed
- **Test:** `access::floods::a_key_in_the_first_bytes_needs_no_place_among_the_anonymous`, `lobby::tests::a_flood_holds_up_nobody_at_another_address`, which was not run without the fix; open: `lobby::tests::known_issue_a_client_that_connects_as_a_flood_begins_waits_past_a_short_timeout`

## How it showed
In a check from outside. A client with a valid key connected in the first half second of a flood of connections without one. Its query, with a `timeout_ms` of 900, got the right answer after 3.0 to 3.4 s, in three floods of three.

## Cause
The fix of [M03](fixed/M03-keyless-clients.md) bounds the connections that have yet to show a key. A newcomer waits up to 3 s for a place, and only then is its request read and its deadline set.

## Fix
When the places are full, a newcomer's first bytes are looked at while they are still in the kernel. If they have a valid key, it needs no place. That works for plain HTTP/1, which is also what most proxies speak to a node. Its test was not run on the old code.

Later, an eighth as many places again were kept for addresses that have at most six anonymous connections. So a flood from a few addresses holds up no other client, over TLS or HTTP/2 either, and nobody is cut off sooner. That costs an eighth more buffers.

## Still open
What follows is now true only of a client at the flood's own address, as behind one proxy, and of a flood from very many.
Over TLS a key can be seen only after a handshake, which needs the buffers that the places bound. Over HTTP/2 it comes later than the first bytes, and compressed. Those clients still wait.
A shorter wait was tried and undone, as the review tells. Until those inside have had time to show a key, a flood looks like many honest clients that reconnect at once. Without the wait, a third to two thirds of 2,000 such clients were cut off.
Counting the wait against the deadline would only turn a late answer into a late 504. Connections that are open already, and those that come once the flood has been noticed, do not wait. Keep connections open.

## Review
The attempt took connections for a flood once a newcomer had waited 0.8 s in which none of them showed a key. Behind 1,000 unfinished requests a search was then answered after 0.8 to 1.4 s, against 2.9 to 3.2.

A second engineer had Go clients with valid keys connect all at once, over TLS and HTTP/2, to a node of 1 GiB on a busy machine. These many were cut off, in each run:

| clients | round trip | waiting 3 s | waiting 0.8 s |
|--:|--:|---|---|
| 1,000 | 300 or 450 ms | 0, 0, 0 | 0, 0, 0 |
| 1,000 | 900 ms | 0, 0 | 488, 488 |
| 2,000 | 50 or 300 ms | 0, 0, 0, 0, 0, 0, 326 | 0, 0, 34, 53, 63, 181, 252 |
| 2,000 | 450 ms | 356 | 154 |
| 2,000 | 900 ms | 974 | 1,488 |

To cut off honest clients when nobody attacks is worse than to answer late in the first seconds of an attack, so the attempt was undone. `lobby::tests::a_storm_is_no_flood_though_its_first_credential_takes_a_second` guards against it.
The table also shows that 3 s are too few for a storm that takes longer to get in. Its oldest connections are then closed before they have sent a request, and must connect again.
