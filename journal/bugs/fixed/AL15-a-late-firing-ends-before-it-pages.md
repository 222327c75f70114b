# AL15: A firing that Alertmanager gets late ends before it pages

- **State:** fixed
- **Test:** `tests::delivery::alertmanager_holds_a_late_alert_for_its_length_and_then_hears_its_end`

## How it showed
Independent testing of commit 040acfe7. An alert of 75 s was sent late with a minute to live, and missed its group's next interval.

## Cause
A minute allows only for `group_wait`.

## Fix
As AL3: it lives as long as it would have if it had been on time.

Six minutes for every late alert was turned down: a brief one would fire on long after its cause, which is AL14. So an alert shorter than `group_interval` can still be passed over, late or not.

## Cost
As AL3.

## Checks
The test passes. It was written with the fix, and was not run without it. The outside script was reported broken on 040acfe7, and was seen to hold afterwards.
