# L06: Records under an unknown field get a plain 200, and nothing is stored

- **State:** fixed
- **Test:** `bad_input::what_is_not_understood_is_refused_or_named`

## How it showed
Spans sent as JSON to `/v1/logs`, OTLP from before `scopeLogs` was so named, and any other JSON were acknowledged. Nothing was stored, counted or logged.

## Cause
Both decoders skip unknown fields, as OTLP asks, and a request without rows needs no commit before its ack.

## Fix
`api::otlp::skipped` looks at every request after it is decoded. One with an unknown field and no record is a 400 that names the field and the right route. One that has both is stored,
and `partial_success` names the field with a count of 0, which is OTLP's form of a warning. In JSON that holds at any depth, since a name can be misspelt. In protobuf it holds for the
three levels around the records: a field inside one can only be an addition of a later OTLP, and the record itself is understood.

## Cost
One more pass over the lengths of a request's records. Replies change as above; an empty request is still a plain 200.

## Review
A second engineer sent spans and metrics in protobuf to the route for logs, logs to that for spans, OTLP's old field 1000, plain text, Loki's JSON, a bare list, and misspelt names at three depths.
Each was refused, or named in `partial_success`. Only requests with nothing in them got a plain 200.
