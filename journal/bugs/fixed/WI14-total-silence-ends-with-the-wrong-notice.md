# WI14: An alert for total silence ends by saying that nothing has come back

- **State:** fixed
- **Test:** `tests::evaluation::an_alert_for_total_silence_ends_plainly_when_rows_come`

## How it showed
Independent testing of commit 2d182926. A rule for silence fired without labels while nothing logged. When logs came, its end said "no longer watched, though it has not come back".

## Cause
The series without labels took the branch of a forgotten group.

## Fix
Only a group with labels gets that notice.

## Cost
None.

## Checks
The test failed before the fix. The outside script was reported broken on 2d182926, and was seen to hold afterwards.
