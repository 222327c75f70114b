# WI13: A `window` shorter than `every` is saved without a word

- **State:** fixed
- **Test:** `alerts::a_rule_with_gaps_between_its_windows_is_saved_with_a_warning`

## How it showed
Independent testing of commit 2d182926. A rule with the two swapped read a fifth of the time, and missed 200 errors.

## Cause
Nothing compared the two lengths.

## Fix
`stratum apply` warns, and the manual names the gaps. A refusal would stop stored rules, and those that check one hour of each day on purpose.

## Cost
None. A plain `PUT` gets no warning.

## Checks
The test was written with the fix, and was not run without it. The outside script was reported broken on 2d182926, and was seen to hold afterwards.
