# M03: A client without a key exhausts a node, or locks everyone out

- **State:** fixed
- **Test:** `access::floods::streams_that_never_end_stay_within_the_memory_with_or_without_a_key`, `busy_connections_without_a_key_make_room_for_one_with`, `a_small_reply_that_nobody_takes_has_a_deadline_too`, `unfinished_handshakes_on_the_peer_port_make_room_for_new_ones`

## How it showed
Thirty connections with 2,000 unfinished HTTP/2 streams each took a node of 1 GiB past 1.5 GB. Connections that never took a small reply counted as busy for ever, and filled the port. 10,000 unfinished handshakes on the peer port held 80 KB each.

## Cause
A connection was given the same room whether or not it had shown a key. Streams were bounded only for each connection, a refused one was kept for 10 s, and only large replies had a deadline.

## Fix
A connection is *anonymous* until a request on it passes the gate, or on the peer port until its handshake ends (`net::standing`).
- A port keeps one anonymous connection with buffers for each 2 MiB of `--memory`, and a newcomer beyond that waits up to 3 s and then closes the oldest (`net::lobby`). When the port is full they go before idle ones, whatever they are doing.
- Over HTTP/2 an anonymous connection is read 1 KiB at a time, with at most 32 requests unanswered. It gets a GOAWAY after 32 answers, and is read for 160 requests. Its refused streams are reset at once, unless one is alone.
- With or without a key, the requests under way share an eighth of `--memory`, and a connection is read 128 KiB at a time, since hyper decodes all that it reads before any budget can see it.
- Every reply has a deadline while it waits for its client.

Room used to be made with a `Notify`, whose stored permit could close the next connection to fall idle, the newcomer itself. That would explain the one failure of `idle_connections_make_room_for_new_ones`.
Eviction now names its victim, and a connection that has yet to make a request is not idle.

## Cost
An HTTP/2 client that never shows a key, such as a health check, reconnects every 32 requests. Beyond 512 handshakes at once for each GiB, newcomers wait, for up to 3 s. Beyond about 12,000 requests under way for each GiB, HTTP/2 requests get a 503.

## Review
A second engineer ran gRPC-Go, Go's HTTP/2 client and curl against this fix and against e3ae1b8, with and without keys and TLS. A gateway's 800 streams on a new connection all got through. Four things had broken, and are fixed:
- **Shuffles hung.** A tunnel between nodes kept the quota of 128 KiB that its connection had when it was upgraded, and then spun. `tunnel::tests::a_tunnel_carries_more_than_a_connection_may_read_at_once`
- **A storm evicted itself.** Of 2,000 gRPC clients with valid keys that connected at once, 50 ms away, 667 to 1,428 were cut off. Newcomers now wait for a place, unless a flood has been noticed, and none of the 2,000 is cut off. `lobby::tests`
- **Requests without a key failed at every 32nd**, such as a proxy's health checks: the connection was no longer read, so its GOAWAY could not finish. It is now read on, and is closed only after the client has closed it, or after 5 s. `access::floods::requests_that_were_sent_before_the_goaway_are_answered`, `standing::tests`
- **curl showed a reset in place of the 401** for a large upload over HTTP/2. `access::floods::a_lone_upload_without_a_key_is_refused_without_a_reset`

A client that sends over 160 requests with a wrong key at once still sees the connection close on the last of them. No browser was tried.
