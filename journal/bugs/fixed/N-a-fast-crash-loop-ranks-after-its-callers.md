# A fast crash loop ranks after its callers

**Fixed.** With logs alone, `ledger` logs a `FATAL` line every 10 s for 15 minutes and little else, while `cart` logs "connection refused" each second. "Find the cause" names `cart`, and then `ledger`.
So it does for a loop of a minute, if the range begins over five minutes after the first crash.

A crash needs 30 s of silence after a time of health, and only a service's first and last fatal line near the range are judged. Repeated fatal lines could be a sign of their own, but a job that always ends with one must not become a suspect.

**The fix.** Five or more fatal lines over at least 30 s, and at most five minutes apart on average, are a loop if the service had other rows and no fatal line for as long before them. That rules the job out.
The first is sought in the baseline too, and the loop explains trouble that was there as the range began. A loop that is older than the whole baseline is still not seen, but nor are its callers' errors new then.
The test is `so_does_one_that_crashes_every_few_seconds_but_not_a_job_that_always_ends_fatally`.
