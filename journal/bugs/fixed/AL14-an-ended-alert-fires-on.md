# AL14: An ended alert fires on if Alertmanager's reply was lost

- **State:** fixed
- **Test:** `tests::delivery::alertmanager_holds_a_late_alert_for_its_length_and_then_hears_its_end`

## How it showed
Independent testing of commit 040acfe7. An alert of 6 s went on firing in Alertmanager for ten minutes.

## Cause
Its only end was a time a minute ahead, and Alertmanager keeps the later of two future ends.

## Fix
An alert is sent as firing while it is held (AL3), and then gets a real end, in the past.

## Cost
None.

## Checks
The test passes. It was written with the fix, and was not run without it. The outside script was reported broken on 040acfe7, and was seen to hold afterwards.
