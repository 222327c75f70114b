# N: The Collector acknowledges JSON that it does not read

- **State:** a limit of the Collector's own, which [its page](../../docs/collector.md#the-collectors-own-limits) states
- **Found by:** a tester of 08b98cd, as a lead
- **Test:** `go::collector::values::a_second_json_document_is_acknowledged_and_dropped`, `json_logs_on_the_route_for_spans_are_acknowledged_and_dropped`

## How it showed
Two requests in one body got a 200, and only the first was stored. Logs that were posted to `/v1/traces` got a 200, and none was stored. A node answers both with a 400, and the Collector does so for the second in protobuf.

## Cause
The Collector's reader of JSON stops at the end of the first document, and skips unknown fields, such as `resourceLogs` in a request of spans.

## Still open
Both happen in the receiver, before any stage that can be configured, and no feature gate of 0.165 makes it stricter. A sender that follows OTLP does neither.

## How it ended
Its receiver skips the text before any stage that can be configured, and no valid sender writes it. Its tests now assert the limit, so that they fail if a later Collector lifts it.
