# N: A query that connects as a flood begins is answered up to 3 s after its timeout

- **State:** fixed
- **Test:** in `net`, `lobby::tests::a_client_that_connects_as_a_flood_begins_waits_under_a_second`, `a_flood_is_not_taken_for_a_storm_because_its_connections_come_and_go` and `slow_clients_are_no_flood_while_others_show_their_credentials`

## How it showed
In a check from outside. A client with a valid key connected in the first half second of a flood of connections without one. Its query, with a `timeout_ms` of 900, got the right answer after 3.0 to 3.4 s, in three floods of three.

## Cause
The fix of [M03](M03-keyless-clients.md) bounds the connections that have yet to show a key. A newcomer waits up to 3 s for a place, and only then is its request read and its deadline set.

## Fix
The wait is for a *storm*: many honest clients that connect at once. Those show their keys within two round trips, one after another, and a flood shows none.
So a newcomer now takes the others for a flood once it has waited 0.8 s in which none of them showed a key. It closes the oldest, and for a while nobody waits, as before.
That time is counted in pauses of 100 ms, which stretch on a node that is too busy to read its connections.

Behind 1,000 unfinished requests on a node of 1 GiB, on a busy machine, a search was answered after 1.37, 0.81 and 1.12 s. With 646a48f beside it, that took 3.17, 2.94 and 3.05 s.

## Cost
A storm that fills every place, and of which not one client shows a key in 0.8 s, is now taken for a flood, and its oldest connections are closed. The storm of 2,000 real clients was not run again.

The 0.8 s remain, and still come before a query's deadline begins. Until a client has had its round trips, no server can tell it from one of a flood, so a shorter wait would cut off honest ones.
