# Three small fixes at the inputs

## Fluent Bit resends a rejected document for ever

Its `es` output, with the manual's `Retry_Limit no_limits`, kept resending a document from 2024. It takes any reply with `"errors": true` and no stored item for a reason to resend the batch.

| option | |
|---|---|
| A 409 in the item, which its source calls no error | That source also wants one stored item before it calls a batch done, so a batch of rejected documents would still be resent |
| A finite `Retry_Limit` | It would lose logs in an outage |
| Only recommend its `loki` output | Done, but it leaves those who use `es` |
| **`"errors": false` for the agent `Fluent-Bit`** | Chosen, where no resend can help. The items keep their 400, and the node counts and logs them. A document from the future, or one that a wider key could store, is still an error |

The price is that Fluent Bit's own log says nothing of such a document. This rests on reading its source, and has not been run against it.

## A throttled tenant was invisible

A tenant at its `write_bytes_per_second` is refused before its body is read, so no service can be named. A new kind of note in the heartbeat would be unknown to a leader of 0.3. So it is an ordinary note of a refused service, with the name `*`, which the status shows as `throttled_tenants`.

## The audit writer retried any refusal

One batch that an ingester refuses for good would have held up every later event. Only a 400 and a 413 are taken as final, since any other status may be that of one node or one moment.

## Clients that get a reply of their own, and the clocks of syslog

- **What a retry could cure is a 429, in plain text,** since the Collector's exporter drops a batch on a 503. rsyslog 8.2302 drops lines after any whole reply, so its 429 is broken off before the end.
- It is known by its headers: no `User-Agent`, `Accept: */*` and `Content-Type: application/json; charset=utf-8`.
- Fluent Bit's `es`: `Suppress_Type_Name On`, `Time_Key_Nanos On`, `Buffer_Size False`, `HTTP_User any`, `HTTP_Passwd KEY`, `Retry_Limit no_limits`. By default it retries once. Leave `Generate_ID` off: that id is a hash of the document, so equal lines of one time become one. It resends a batch while the reply has `errors`, so that is false for it where no resend could help, and only the node logs the rejection. Its `loki` output is told of rejections, and is the better choice.
- **While it cannot store, a node stops reading,** and drops nothing. It opens the port once it has joined its cluster, and `--syslog-key` is good. It reads from one connection for each MiB of `--memory` at once. Up to eight times as many may be open and idle, within a quarter of its limit of open files, and further ones wait. Half a message waits in memory, or encrypted in `--cache-dir` once such halves take an eighth of `--memory`. A connection carries 256 KiB for each ack's wait.
- **Syslog has no acks. If a node is killed, what it had not stored is lost,** with what was on its way: up to 256 KiB and the kernels' buffers, for each connection. After SIGTERM it shows each sender the connection's end, and stores what has arrived, for up to 12 s. A sender that does not notice is cut off within 6 s, and loses its next write. Once a write has been stuck for 3 s of those, as without a leader, or after 8 s, it leaves the rest in the bucket, where any node with `--syslog` looks for it every 30 s, and stores it. If `--syslog-key` has been revoked or has expired, that takes a node with a good key of the same tenant. If the bucket is away too, the rest waits in `--cache-dir` for the next start with the same `--store`, and is lost with that folder, as with the chart's default `emptyDir`. No purge reaches it there. Where this is not enough, use rsyslog with the bulk API.
