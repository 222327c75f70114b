# KN90: The outside sweep of counts disagrees on `bucket(duration)`

- **State:** not reproduced
- **Test:** `search_corners::a_span_of_a_day_has_its_own_bucket`

[A run before release 0.2](../testing-upgrade.md) had 11 of 2,571 answers differ, which was put down to the script. A copy of it was mended in three places:

- Its buckets ended at 7,000 s, where the manual's have no end.
- It stopped at a `step_ms` that is null.
- It did not know that logs without a level are parsed, and now sends `Stratum-Parse: off`.

With the same seed, 730106, none of 3,136 answers differed. That is one run, and no second reader has checked the mends.
