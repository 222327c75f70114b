# N: Without keys, the port for gRPC lets anyone change the retention

- **State:** fixed
- **Found by:** a reviewer of the fix of CL1
- **Test:** `clients::the_port_for_grpc_lets_nobody_administer_without_a_key`

## How it showed
A node with `--no-auth` opened only `--grpc` to its network. On 79a50df `PUT /api/v1/retention` and `/metrics` get a 200 there.

## Cause
Since [CL1](CL1-the-wrong-port-says-yes.md) both ports have one router, and a node without keys grants every scope.

## Fix
On that port a request without a key may only read and write, as with OTLP and Flight SQL before. The address that the port listens on does not count, since a container may publish just one of two.

## Cost
None.

## Review
A second engineer read the policy of each route, and tried the retention and `/metrics` on that port. Both got a 403.
