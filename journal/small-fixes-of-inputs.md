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
