# The checker faults the 503 of a stale look-up of a trace

- **State:** fixed
- **Test:** none
- **Caused by a fix:** that of CV30

Runs of `stratum-lab check` under load broke `QueryStatus` and `HonestCause` now and then. A stale node that lacks a trace used to give a 404, which the checker judged as a stale, empty answer. It now gives a 503, which the checker took for an outage without a cause.

The checker now judges a 503 with `Stratum-Stale` just as it did that 404: its snapshot must lack the trace, and be no older than allowed. The runs that failed depend on the load, and were not repeated.
