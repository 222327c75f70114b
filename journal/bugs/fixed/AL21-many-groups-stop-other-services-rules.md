# AL21: One service's many groups stop other services' rules

- **State:** fixed
- **Test:** `tests::windows::a_service_with_too_many_groups_fails_its_own_rule_and_its_own_windows`

## How it showed
Independent testing of commit 040acfe7. A rule with one group failed with "over 100000 groups".

## Cause
The limit was on the search that it shared with another service's rule.

## Fix
A shared search that is refused is split in halves until the rule at fault is alone.

## Cost
Two more searches for each halving, while it is refused.

## Checks
The test passes. It was written with the fix, and was not run without it. The outside script was reported broken on 040acfe7, and was seen to hold afterwards.
