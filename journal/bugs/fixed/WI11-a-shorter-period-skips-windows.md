# WI11: An edit that shortens `every` skips windows

- **State:** fixed
- **Test:** `tests::edits::a_rule_that_is_made_more_frequent_evaluates_the_time_since_its_last_window`; `tests::field_simulation`

## How it showed
Independent testing of commit 2d182926. An edit that shortened `every` and `delay` skipped the windows that were waiting for the delay. 200 errors paged nobody.

## Cause
Such an edit moved the rule up to the last window that was due by the new schedule.

## Fix
That clause is gone. The windows count as missed.

## Cost
A daily rule that is made a frequent one evaluates up to 1,000 windows first, can page for those, and names any older ones in a failure.

## Checks
The test replaces one that expected the skip, and failed before the fix. The outside script was reported broken on 2d182926, and was seen to hold afterwards.
