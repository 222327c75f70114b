# W17: Dependencies leave out a call that every trace makes, if it is queued

- **State:** fixed
- **Test:** `jaeger::calls::tests::a_call_that_waits_longer_than_a_window_lasts_is_counted` in `stratum-api`

## How it showed
Beyond a million spans, a consumer that ran 15 s after its producer was absent from the map of services.

## Cause
Both spans of a call had to start within the four windows that were sampled.

## Fix
Only the child must. The join counts each service's spans whose parents are not in the windows. The parents of up to 1,000 of those, taken from the services in turn, are looked up by trace in the whole range.
Each service's count is then divided among its callers as that sample is.

## Cost
Beyond a million spans, a request makes the join twice, and one look-up of up to 1,000 traces.

## Review
A second engineer read the join and the look-up of parents, and found no fault. No other case was run.
