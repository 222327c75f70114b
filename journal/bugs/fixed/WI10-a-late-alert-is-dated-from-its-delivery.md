# WI10: A late alert that still fires is dated from its delivery

- **State:** fixed
- **Test:** `tests::lateness::a_backlog_gives_an_alert_that_still_fires_its_true_start`

## How it showed
Independent testing of commit 2d182926. A shipper delivered its backlog during the incident. The alert began in the newest window, 45 s after its true start.

## Cause
The newest window is evaluated first, and a replay never moved a start.

## Fix
If the window before an alert had unread rows as it was raised, the replay gives it its earlier start, and it is sent again. See [the decision](../../alerts-late-records-correct.md).

## Cost
A webhook can hear such a start twice. If the node is lost between the two, or the alert has ended by then, the date stays late.

## Checks
The test failed before the fix. The outside script was reported broken on 2d182926, and was seen to hold afterwards.
