# TG3: With the bucket's clock ahead, a rounded `now-30s` starts up to an hour early

- **State:** fixed
- **Test:** `accidents::present::a_clock_that_is_far_ahead_does_not_coarsen_a_rounded_start`

## How it showed
A judged record of clients under faults (seed 9101) found it. The bucket's clock is 40 days ahead, a leader starts meanwhile, and the tenant has a record that is dated ahead. A search with `round` then counts older rows. It is exact for the bounds that it states, but breaks K141. 040acfe7 has it too.

## Cause
`Request::rounded` picked the period from a range that `now.end` had stretched to 40 days.

## Fix
While clocks disagree, the period goes by the range up to the earlier one.

## Checks
The test fails on e4404e80 and passes now.
