# A fast crash loop ranks after its callers

**Open.** With logs alone, `ledger` logs a `FATAL` line every 10 s for 15 minutes and little else, while `cart` logs "connection refused" each second. "Find the cause" names `cart`, and then `ledger`.
So it does for a loop of a minute, if the range begins over five minutes after the first crash.

A crash needs 30 s of silence after a time of health, and only a service's first and last fatal line near the range are judged. Repeated fatal lines could be a sign of their own, but a job that always ends with one must not become a suspect.
