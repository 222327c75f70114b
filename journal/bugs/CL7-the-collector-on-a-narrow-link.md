# CL7: The Collector never drains over a narrow link

- **State:** a limit of the Collector's own, which [its page](../../docs/collector.md#the-collectors-own-limits) states
- **Found by:** a tester of c796b1d
- **Test:** `go::collector::outages::a_backlog_is_neither_joined_nor_sent_all_at_once`, and in `stratum-api` `otlp::progress::tests::a_body_has_time_for_as_long_as_it_shares_a_busy_link`; the limit: `a_link_that_cannot_carry_what_is_in_flight_never_drains`

## How it showed
After an outage 256 requests shared a link of 1 Mbit/s. None arrived within its 30 s, and each began again, for ever.

## Cause
The Collector sends a fixed number of requests at once, and gives each a total time. So did a node.

## Fix
Programs have 64 in flight. The Collector gives up on silence, by gRPC's `keepalive`, and otherwise waits an hour. A node waits as long for a body that grows while its connection carries 1 MiB a minute.
The case was run again, and holds. With requests five times as large, a limit of 60 s had stored 23,040 of 256,000 spans after 330 s, and was stuck. Now all were stored after 200 s, which is the link's own time.

## Cost
See [CL4](CL4-the-collector-loses-its-queue.md). An export that keeps arriving can hold its memory for an hour, unless another tenant needs it. A stop of the Collector waits for what is in flight.

## Still open
Each queue has a connection of its own. A link of under 140 kbit/s for each that has a backlog, or one that cannot carry what is in flight in an hour, may still never drain. The Collector has no setting that sends fewer requests when they time out. Lower `num_consumers` there.

## Behind a balancer
A balancer of calls answers the keepalives itself. One of two nodes was frozen behind one, and 400 requests were sent. All were stored after 63 s behind nginx at its defaults, after 55 s behind HAProxy with `timeout server 50s`, and after 13 s with `on-marked-down shutdown-sessions`.
With neither, which HAProxy warns of, the queue stood still until the node was thawed after 200 s, and then lost nothing. docs/collector.md says what to set.

## Review
A second engineer only read the settings.
A third drained 7.7 MB of spans over 160 kbit/s with no byte wasted. With logs and spans over 200 to 250 kbit/s, bodies were cut off and sent again. A silent or trickling body got its 503 after 60 s, and a node stopped in 5 s with one still arriving.

## How it ended
All that is in flight shares one timeout. Its tests now assert the limit, so that they fail if a later Collector lifts it.
The number in flight is fixed at the start, when the link's width is unknown, and a node cannot lower it: a refusal still costs the request's bytes. To supply a lower one would drain every wide link slower than it fills.
