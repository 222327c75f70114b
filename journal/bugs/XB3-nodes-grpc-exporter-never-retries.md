# XB3: Node's gRPC exporter never retries

- **State:** open
- **Test:** none

Found by independent testing. It lost 350 of 600 spans in a restart of 2.7 s, and none over HTTP. The exporter has no retrying transport, so no reply of a node can cure it. The README's settings choose HTTP, and the manual now says why.
