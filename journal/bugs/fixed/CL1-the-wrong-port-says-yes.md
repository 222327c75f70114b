# CL1: HTTP to the gRPC port gets a 200 and stores nothing

- **State:** fixed
- **Found by:** an outside tester, finding 4; it repeated on c796b1d
- **Test:** `clients::nothing_looks_like_success_unless_it_is`, `clients::commands_do_not_take_a_strangers_200_for_success`

## How it showed

An SDK or `stratum ingest` that was given port 4317 for 4318 was told that all was stored. `/ready` and `stratum retention` succeeded there too. A Collector that was given 4318 for 4317 dropped its queue.

## Cause

Each port had its own router, and the fallback of gRPC's gave anyone a failure within a 200. Our commands took any 200 for success.

## Fix

Both ports have one router. A failure travels in a 200 only to a POST of gRPC over HTTP/2. An ack over HTTP has the header `Stratum-Ack`, which `stratum ingest` demands; from a node of an earlier release it takes OTLP's content type together with a node's answer to `/ready`. `retention` demands its value back, and `status` a snapshot.

## Evidence

The end-to-end tests fail against the server of c796b1d.

## Review

A second engineer tried five methods on fourteen paths of the gRPC port, gRPC on both ports, and each release's commands against the other's nodes. Nothing that was not stored got an ack.
