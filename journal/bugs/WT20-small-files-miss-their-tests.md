# WT20: Small files no longer reach the paths that some tests were for

- **State:** open
- **Test:** none, since it is a gap in the tests

A review found that the fixed scenarios [had come to log 128 ids a commit](../testing-registrars.md), not 4, and so seldom leave ids to a file. The random stories and the registrars' scenarios still do.

The upload that was never committed is reached by `accidents::salvage::uploads`, which puts it in the bucket itself.

## What was tried
`scenarios::check_with` ran each seed at both limits. The modules up to `scenarios` passed at 4, but for `five_hundred_idle_ingesters_ask_the_bucket_nothing`, which counted 60 requests or more. The later modules were not run.

That count is no fault of the ingesters. In four spans of 30 s the bucket got 59, 63, 57 and 62 requests at a limit of 128, and 69, 64, 57 and 62 at 4. The first ten more come as the leader archives the ids of the scenario's first commits, in four segments.
So the test's bound of 60 is within the spread of the leader's own requests. It should count only the ingesters' requests, and the scenarios can then run at both limits.
