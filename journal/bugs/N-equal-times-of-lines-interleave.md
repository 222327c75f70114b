# Lines of one time interleave across requests

**Open.** Nothing is lost or doubled.

Send `/api/v1/lines` two requests, one after the other, each with three lines of the same time: a, b, c and then d, e, f. A search for the oldest first gives a, d, b, e, c, f. So do two runs of `stratum ingest -`.

The parser stores a text's equal times a nanosecond apart (`logparse/src/order.rs`), and counts from zero for each request or run. Time sorts before the order of arrival.
OTLP, the bulk API, Loki's push and syslog leave times alone, and keep the order.

From feature level 1 on, the route could leave them alone too. That changes stored times, so it must first be shown that a retry across the change is still known.
