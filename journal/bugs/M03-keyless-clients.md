# M03: A client without a key exhausts a node, or locks everyone out

- **State:** fixed
- **Test:** `access::floods::streams_that_never_end_stay_within_the_memory_with_or_without_a_key`, `busy_connections_without_a_key_make_room_for_one_with`, `a_small_reply_that_nobody_takes_has_a_deadline_too`, `unfinished_handshakes_on_the_peer_port_make_room_for_new_ones`

## How it showed
Thirty connections with 2,000 unfinished HTTP/2 streams each took a node of 1 GiB past 1.5 GB. Connections that never took a small reply counted as busy for ever, and filled the port. 10,000 unfinished handshakes on the peer port held 80 KB each.

## Cause
A connection was given the same room whether or not it had shown a key. Streams were bounded only for each connection, a refused one was kept for 10 s, and only large replies had a deadline.

## Fix
A connection is *anonymous* until a request on it passes the gate, or on the peer port until its handshake ends (`net::standing`).
- A port keeps one anonymous connection with buffers for each 2 MiB of `--memory`, and closes the oldest beyond that. When the port is full they go before idle ones, whatever they are doing.
- Over HTTP/2 an anonymous connection is read 1 KiB at a time and for 32 requests, and its refused streams are reset at once.
- With or without a key, the requests under way share an eighth of `--memory`, and a connection is read 128 KiB at a time, since hyper decodes all that it reads before any budget can see it.
- Every reply has a deadline while it waits for its client.

Room used to be made with a `Notify`, whose stored permit could close the next connection to fall idle, the newcomer itself. That would explain the one failure of `idle_connections_make_room_for_new_ones`.
Eviction now names its victim, and a connection that has yet to make a request is not idle.

## Cost
An HTTP/2 client that never shows a key, such as a health check, reconnects every 32 requests. More than 512 handshakes at once for each GiB close the oldest. Beyond about 12,000 requests under way for each GiB, HTTP/2 requests get a 503.
