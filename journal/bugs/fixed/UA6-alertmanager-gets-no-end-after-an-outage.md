# UA6: After an outage of over ten minutes, Alertmanager is not sent an alert's end

- **State:** fixed
- **Test:** `tests::delivery::alertmanager_hears_an_end_that_a_long_outage_has_delayed`
- **Caused by a fix:** [that a node which is behind sends no old end](../N-merges-of-alert-states-go-wrong.md)

## How it showed
Independent testing stopped an alert's cause as the bucket went away for 640 s. Afterwards the rule was `ok`, but Alertmanager got no end, and held the alert for ten more minutes.

## Cause
A node that was catching up took an alert that had ended over ten minutes ago to have lapsed in Alertmanager. But it had renewed that alert throughout the outage.

## Fix
That shortcut is gone. The end is sent once the node has caught up.

## Cost
Finished alerts stay in memory for as long as their rule is behind.

## Checks
The test was not run without the fix. The outside script takes 12 minutes, and was not run again.
