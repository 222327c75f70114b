# N: One odd value in JSON costs its whole batch at the Collector

- **State:** a limit of the Collector's own, which [its page](../../docs/collector.md#the-collectors-own-limits) states
- **Found by:** a tester of 08b98cd
- **Test:** `go::collector::values::a_value_that_is_nested_deep_costs_no_record`; the tester's script fails on 08b98cd. The limit: `a_deep_value_of_a_link_costs_its_batch`, `a_value_of_the_wrong_type_costs_its_batch`

## How it showed
Node's SDK logged an object that was nested 34 deep. The Collector acknowledged the batch, and dropped all of it in silence. A batch with a NaN or `1e19` got a 400, so the SDK dropped it.

## Cause
The Collector reads JSON of any depth, but protobuf only 100 messages deep, and its queue deletes what it cannot read back. Its reader of JSON fails a request for any value of the wrong type, and the SDK writes a NaN as `null`.

## Fix
For the first. `transform/depth` turns the attributes and the body of a log, span or event into their JSON if one is nested too deep: 28 maps, or 20 lists. Queries show them as JSON anyway.
Of 672 batches with maps and lists at up to 120 levels in those places, every record was stored.

## Cost
About 16 µs of the Collector's CPU for each log or span with eight attributes, which took 38 and 20 (one run each, on a busy machine).

## Still open
A value of the wrong type fails in the receiver, before any stage that can be configured. With `@opentelemetry/exporter-logs-otlp-proto` the same batches were all stored.
So deep a value still costs its batch among the attributes of a link, which no statement can reach. Those of a resource or a scope now become JSON too (`a_deep_value_of_a_resource_or_a_scope_costs_no_record`, which fails with the former settings).

## Review
A second engineer sent 13,221 records with random values through it and straight to a node, and both stored the same. But [long lists were slow](fixed/N-a-long-list-holds-the-collector-up.md).

## How it ended
Its JSON reader refuses the batch, and its queue drops what it cannot read back, before or after every stage that can be configured. Its tests now assert the limit, so that they fail if a later Collector lifts it.
No node sees such a batch, so none can store it. A reset by nginx likewise ends between the two programs.
