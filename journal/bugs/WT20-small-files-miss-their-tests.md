# WT20: Small files no longer reach the paths that some tests were for

- **State:** open
- **Test:** none, since it is a gap in the tests

A review found that the fixed scenarios [had come to log 128 ids a commit](../testing-registrars.md), not 4, and so seldom leave ids to a file. The random stories and the registrars' scenarios still do.

The upload that was never committed is reached by `accidents::salvage::uploads`, which puts it in the bucket itself.

## What was tried
`scenarios::check_with` ran each seed at both limits. The modules up to `scenarios` passed at 4, but for `five_hundred_idle_ingesters_ask_the_bucket_nothing`, which counted 60 requests or more. Why is not known, and the later modules were not run. The change is left out until that is understood.
