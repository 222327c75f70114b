# WE15: A query of half the stated size gets an empty 431

- **State:** a stated limit
- **Test:** `loki::the_largest_queries_are_answered_and_larger_ones_refused`, which sends 128 KiB by POST

Found by independent testing. A variable that listed 2,000 pods made a query of 66 kB, which failed by GET.

**Cause.** A request's head may have 64 KiB. A larger buffer would not help, since the HTTP library refuses a URL of that length.

**Fix.** None is possible in that library. The manual says that such a query needs POST.

**Cost.** The promise of 128 KiB is narrowed for GET, which is what Grafana sends.
