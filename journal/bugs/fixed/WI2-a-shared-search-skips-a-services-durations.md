# WI2: A rule for another service silences a rule on the `duration` of logs

- **State:** fixed
- **Test:** `tests::evaluation::another_services_durations_silence_no_rule_that_shares_its_search`; `alerts::a_services_bare_numbers_are_not_lost_among_anothers_durations`

## How it showed
Independent testing of commit 2d182926. A rule fired for `duration=5000`. Saving a like rule for a service that logs `duration=12ms` resolved it.

## Cause
The two shared a search, which chose between numbers and durations by the rows of both services.

## Fix
Each row of an answer says how many values were skipped. A rule that has any in a shared answer is searched again without the others. One that has none would get the same answer alone.

## Cost
A service with skipped values costs further searches in each window. An answer from a coordinator of the last release lacks the count, so it is not used, and the node searches by itself for five minutes.

## Checks
The tests were written with the fix, and were not run without it. The outside script was reported broken on 2d182926, and was seen to hold afterwards.
