# XA5: In a crowd, a Flight sort that fits gets a final 400

- **State:** open
- **Test:** none

Found by independent testing, with `--shuffle-above 1000` and twelve clients on nodes of 768 MiB. A sort of 19 MB ended with "needs more memory", which no client retries. No answer was short.

**Cause,** by reading. A worker gets half of what is free when it starts. Once rows have been passed on, `in_dedicated_workers` cannot try again, and reports any lack of memory as final. Its test of whether the worker was cramped does not cover a peer's.
