# TQ5: A finished alert that waits for a receiver keeps a purged value, and is sent with it

- **State:** fixed
- **Test:** `tests::delivery::a_finished_alert_that_waits_for_a_receiver_loses_a_purged_value`

## How it showed
Independent testing had an alert by `user` fire and end while its webhook refused, and then purged that user. The state in the bucket kept the name after `erased`, and the webhook was sent it later.

## Cause
A purge erased only the history, and not the alerts that had yet to be delivered.

## Fix
Such an alert loses its link and its description, and its group's values become `(purged)`. It is still sent. Dropping it was turned down, since a purge also erases groups that only quote a narrowing term such as `env:prod`.

A receiver that has confirmed the start still gets the end with the true labels, as it would never close the alert otherwise. The manual lists that.

## Cost
A receiver that got the start, and whose reply was lost, gets no end for those labels.

## Checks
The outside script finds the value in no object and no notification now. It still reports a break, since it demands that nothing at all is sent, and the redacted start and end are. The test failed on a first version, in which the owner took the redacted alert for a delivered one.
