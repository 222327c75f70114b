# CV12: Overdue windows are skipped, some in silence

- **State:** fixed
- **Test:** `tests::windows::windows_that_are_too_old_after_an_outage_are_named`

## How it showed
A reading of the manual against its promises. Windows were skipped after five minutes of failures, and beyond 1,000 after an outage.

## Cause
Four places moved a rule's cursor, and two of them said nothing.

## Fix
The first case is KN47. Windows beyond the last 1,000 are still not judged, but `StratumRuleFailed` names them.

## Cost
None.

## Checks
The test passes. It was written with the fix, and was not run without it. There is no outside script.
