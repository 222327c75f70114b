# Which trace a log belongs to

[docs/inputs.md](../docs/parsing.md#the-trace-of-a-log) has the names, and `crates/logparse/src/trace_ids.rs` the code.

## The problem

A trace's page, `trace_id:` and `in_trace:` read the column `trace_id`. Of seven logs that named one trace, as Serilog, Python's instrumentation, Log4j, Google Cloud and an OTLP attribute do, one had it filled. The others were missing from the page, with no warning.
Three readers each had their own list: four names for JSON and pairs, two for Loki's metadata, and none for OTLP's attributes. An id without its leading zero, as Tempo prints one in sixteen, was read by none.

## Options

| | verdict |
|---|---|
| Have the trace's page search every field for the id | It would mend stored logs too, but not `in_trace:`, joins or SQL. It also takes a log that only mentions another trace |
| Lengthen each list | Log4j's `contextMap`, Logback's `mdc`, Serilog's `Properties` and Monolog's `extra` each multiply it by every spelling |
| **One reader for all inputs, which ignores case, punctuation and nesting** | Chosen |

## The choices within it

- **Nesting.** A list of known containers would miss each shipper's own, such as Fluent Bit's `log_processed`. So any counts, but for one that speaks of a parent or a link, and an id that is not nested wins.
- **Short ids** count from 12 digits. With any length, a program's own `trace_id=4711` would be a trace. A random id of 64 bits is shorter once in a million.
- **`trace` and `span`** need all their digits, since they also hold stack traces and durations.
- **Datadog's ids are decimal,** and one of 16 digits is valid hexadecimal too. So the name decides, and not the value.
- **Datadog's `status`** is the level only beside its other fields. Elsewhere it is as often a job's. It does not count as a level when a doubtful time is judged, since the loader's uids depend on which times are certain.
- **A field under a new name stays an attribute,** so searches for `TraceId:…` go on working.
- **An OTLP log with a level** was never parsed. Its body is now read for ids alone, and only if it has the word `trace`.

## Identity

For OTLP the ids are *additions*, which no identity covers and a row marks as added. Other inputs are identified by what was sent. So a retry across the upgrade is known in both directions, which `inputs::tests::traces` shows with `Stratum-Parse: off` in the place of the other release.

## Small fixes to the parser beside it

- **A host or a program named `info`** was read as the level of an RFC 5424 message, since the header's fields were scanned as any line's. After a priority, only the text behind the header can now outrank it.
- **Logs beyond a request's 200,000th** are still not parsed, since that bounds the request's processor time. The reply counts them. They do get the trace of their attributes.
