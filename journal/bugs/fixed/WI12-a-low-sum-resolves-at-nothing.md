# WI12: A rule for a low sum is resolved when the sum falls to nothing

- **State:** fixed
- **Test:** `tests::evaluation::a_measure_that_is_too_low_fires_on_while_it_has_no_value`

## How it showed
Independent testing of commit 2d182926. `sum(amount)` with `below` fired for a shop with few orders, and was resolved when it had none.

## Cause
A group without a value counted as healthy.

## Fix
An alert by `below` fires on while its group has no value. Silence alone still raises none without `no_data`, and the manual now says so.

## Cost
A rule such as `min(free)` with `below`, on logs that come only when the value is low, fires until a higher one is logged. A `where` that drops the empty group restores the old behaviour.

## Checks
The test failed before the fix. The outside script was reported broken on 2d182926, and was seen to hold afterwards.
