# N: Java's gRPC exporter does not retry a refusal for too many requests

- **State:** fixed
- **Found by:** a tester of 08b98cd, as a lead
- **Test:** `request_budget::tests::a_refused_grpc_call_gets_a_grpc_status`. On 08b98cd a flood of calls gets no 200

## How it showed
By reading, and not with Java itself. With too many requests under way over HTTP/2, a gRPC call got a bare 503. The SDK's `OkHttpGrpcSender` retries only a reply that has a `grpc-status` among its headers, so it would drop the batch.

## Cause
The refusal is made before any route is chosen, and relied on clients to read a 503 as `UNAVAILABLE`, as gRPC's own libraries do.

## Fix
A request whose `Content-Type` is gRPC's gets a 200 with `grpc-status: 14` in its headers, as from every other refusal.

## Review
A second engineer flooded a node with 25,000 calls. Each refusal was one frame of headers that ended its stream, and Python's gRPC read `UNAVAILABLE`.
