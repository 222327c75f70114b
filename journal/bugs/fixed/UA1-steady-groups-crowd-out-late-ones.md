# UA1: After an edit, groups that fire steadily leave no memory for late alerts

- **State:** fixed
- **Test:** `tests::edits::groups_that_fire_steadily_take_no_room_from_late_ones_after_an_edit`
- **Caused by a fix:** that of TW8

## How it showed
Independent testing edited a rule of which 400 groups fired, and sent 40 late logs for windows from before the edit. Thirteen alerts were missed, and the rule failed for want of memory.

## Cause
A replay raised an alert for each of the 400 in each window, and then dropped it as no news. Its memory came back only at the replay's end.

## Fix
Those groups are left out before the window is judged, and a replay's memory is counted anew after each window.

## Cost
None.

## Checks
The test fails without the fix. The outside script passes with it.
