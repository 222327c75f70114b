# N: Behind nginx at its defaults, the Collector drops a request that stalls for a minute

- **State:** a limit of the Collector's own, which [its page](../../docs/collector.md#the-collectors-own-limits) states
- **Found by:** a tester of 08b98cd
- **Test:** `go::collector::outages::a_request_that_a_balancer_resets_is_dropped`

## How it showed
One of two ingesters behind nginx was paused for 70 s, and 10,000 of 20,000 acknowledged spans were dropped. So were 512 when the Collector itself was paused while it sent them.

## Cause
nginx's `client_body_timeout` resets a call whose body makes no progress for a minute. gRPC calls that `INTERNAL`, which the Collector never retries. The documents said that nginx needed no setting.

## Fix
[The documents](../../docs/collector.md#behind-a-balancer) give nginx `client_body_timeout 1h`. With that, behind HAProxy, or with no balancer, the tester lost nothing.

## Still open
nginx at its defaults. The statuses that the exporter retries are fixed in its `shouldRetry`, and a node that is frozen can do nothing.
A `timeout` of under a minute would end the call first, but a backlog on [a narrow link](CL7-the-collector-on-a-narrow-link.md) would then never drain.

## How it ended
Its exporter never retries `INTERNAL`. Files no longer pass through it, and the follower does retry. Its tests now assert the limit, so that they fail if a later Collector lifts it.
