# WT9: Alerts were checked at an eighth of the rate, and without overload

- **State:** fixed
- **Test:** `faults::alerts_hold_at_the_full_rate_and_in_an_overload_with_seed_73201`

## How it showed
A review of the tests. A run with seed 73201 had missed 17 of 308 firings, and was never explained. The only fault test of alerts was lenient.

## Cause
The checker also excused any pulse that took over 5 s to be acknowledged.

## Fix
A new test runs that seed at the full rate, with the usual 5 s for queries, an outage of the bucket and an overload. The checker expects every acknowledged pulse to fire, however late.

The first run's flags were not recorded, so its faults are not dealt again, and its cause stays unknown. CV1 and KN47 would each explain it.

## Cost
One more run of the checker in CI.

## Checks
The same flags were run once through `stratum-lab check`, on a busy machine. It passed, with all 112 pulses. It was not run on 040acfe7.
