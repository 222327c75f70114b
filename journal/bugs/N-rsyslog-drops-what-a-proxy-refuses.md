# N: rsyslog drops the lines that a proxy refuses

- **State:** a limit of rsyslog's own, which the manual states
- **Test:** `shippers::rsyslog_drops_what_a_proxy_refuses`

Found by independent testing. A stand-in answered rsyslog 8.2302 with 502 for 3 s, while 100 lines were written:

| the 502's body | lines that arrived afterwards |
|---|--:|
| HTML | 100, from a buffer that [is not emptied](fixed/IN1-rsyslog-drops-every-line-after-an-outage.md) |
| none, or JSON | 0 |

**Cause.** That version of `omelasticsearch` never reads the status, and reports those two as stored. No node sees the request. Later versions read it, and were not run.

**Tried.** `action.errorfile`, to read failed lines back. It stayed empty, since the action does not fail. By the source, the health check of a list of servers ignores the status too, and `retryfailures` needs items.

Not tried: `omprog` with a program of our own, which would be another shipper. The manual says to use a list of nodes or a balancer of TCP.
