# XD6: A late alert for a low value is resolved while its group has none

- **State:** open
- **Test:** `tests::lateness::known_issue_a_late_alert_for_a_low_value_ends_while_its_group_has_none`

## How it showed
Independent testing. A shop had a few tiny orders and then none, and the last orders came 20 s late. Its alert for a low sum fired, and was resolved after the hold. It is a gap in the fix of [WI12](fixed/WI12-a-low-sum-resolves-at-nothing.md): commit 2d182926 resolved such an alert whether its records were late or not.

## Cause
`adopt` holds the end of an alert that still fires in a replay's newest window, and leaves it to the live evaluation to raise it again. A window without a value can keep an alert firing, but cannot raise one.

## What was tried
Nothing was built. Handing the alert over as firing would trade this bug for another: if a group's records steadily come late, its newest window never has a value, so the alert would never end. Late healthy values must first be able to end it.
