# N: Behind nginx, a backlog never drains over a narrow link

- **State:** fixed
- **Found by:** a tester of 08b98cd, as a lead
- **Test:** `otlp::progress::tests::a_body_with_a_connection_of_its_own_has_time_beside_other_slow_ones`. With a real nginx, the case below fails on 08b98cd

## How it showed
The recommended Collector had 64 requests of 220 kB queued, and a link of 1 Mbit/s to nginx. After 260 s the link had carried them twice over, and nothing was stored. Without nginx all were stored after 120 s.

## Cause
A node [waited for a slow body](../CL7-the-collector-on-a-narrow-link.md) only while its connection carried 1 MiB a minute. nginx gives each call a connection of its own, so each was cut off after a minute, and began again.

## Fix
The 1 MiB may also come of all the node's bodies that have been arriving for over 2 s. The case now takes 120 s too. With the narrow link between nginx and the node, it went from never to 190 s, or 120 s with a longer `grpc_read_timeout`.

## Cost
A client that trickles 4 KiB a minute is waited for as long as other slow bodies bring that much. It could have that before, by sending them itself. Each piece of a body costs a reading of the clock.

## Review
A second engineer trickled 900 bodies into a node of 1 GiB. Over 500 kept each other alive, where 08b98cd cut them off after a minute. Ordinary writes beside them took 0.1 s, and the node's memory was the same.
