# N: A kill within minutes of a purge fails rules that had judged their windows

- **State:** fixed
- **Test:** `tests::windows::a_purge_before_a_kill_fails_no_rule_that_had_judged_its_windows`
- **Caused by a fix:** that of TE5

## How it showed
A lead of independent testing: four rules failed with purges during takeovers. That run was not repeated. This is one way to the same failure, found by reading.

## Cause
A state that has not changed is written only every 20 windows, which a new owner repeats. It took them for windows that a purge had reached before they were judged.

## Fix
An owner writes its states as soon as it learns of a purge. If it is lost within those two seconds, or before, nothing shows that the windows were judged, and the rule fails as the manual says.

## Cost
Up to sixteen writes for each purge.

## Checks
The test fails on 9b607ce3.
