# Tracing ourselves

**The problem.** A slow query crosses a node, its SQL workers and its peers, and a slow write a batch, the bucket and the catalog's leader. Metrics said that
something was slow, and the slow-query log which query, but nothing said where its time went. We are a store for the answer to that.

| | for | against |
|---|---|---|
| Spans on every request, and the SDK's sampler drops most | The usual way | Every request pays for making spans, and our log lines would carry them |
| **Decide at the request, and make no span below one that is not traced** | An untraced request pays one thread-local read at each step | A task that is spawned must be handed the current span, or its work is missing from the trace |
| Write spans straight into the node's ingester | No HTTP | A query node has none. It would go round keys and limits, and no other store could be used |
| **OTLP over HTTP, to any address** | One way for both | The export must not be traced itself. It sends a `traceparent` that says so |
| `opentelemetry-otlp`'s exporter | Less code | A worker has no address or key to export to. We need the bytes, to pass them to its node |

So `tracing-opentelemetry` and the SDK make the spans and the header, and each span is encoded as it ends. Protobuf messages can be joined end to end, so a node's buffer
is always a valid request, whether the spans in it are its own or its workers'.

A flush serves many writes. Links would be the exact way to say so, but a waterfall does not follow them, so it is a child of the first write that is traced.

Only the chosen way was built. Not traced: compaction, single reads from the bucket, the operators inside a worker, and the last span of a worker that is killed.
