# WI5: A rule skips a service's values and does not say so

- **State:** fixed
- **Test:** `tests::evaluation::a_group_whose_values_are_all_left_out_fails_its_rule_and_fires_on`; `alerts::a_services_bare_numbers_are_not_lost_among_anothers_durations`

## How it showed
Independent testing of commit 2d182926. `max(took) by service` fired for `took=5000`. Once another service logged `took=12ms` more often, that alert was resolved.

## Cause
A rule looked at skipped values only if no group had a number.

## Fix
A group that has values but no number fails its rule, and its alert goes on. The summary of a group that has both says how many were left out.

## Cost
A rule now fails for a group whose only values are such as `n/a`. A threshold still has no unit, so it is in nanoseconds whenever most values are durations.

## Checks
The tests were written with the fix, and were not run without it. The outside script was reported broken on 2d182926, and was seen to hold afterwards.
