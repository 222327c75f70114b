# TW12: A backup's snapshot holds every backlog of alerts, so its restore can pass `--memory`

- **State:** fixed
- **Test:** `a_snapshot_has_the_states_of_alerts_and_not_their_backlogs` in `stratum-catalog`
- **Caused by a fix:** [the backlogs in the bucket](../N-a-dead-receiver-blocks-the-others.md)

## How it showed
Independent testing had four webhooks refuse until their backlogs had 384 MiB. A node of 512 MiB that restored the backup peaked at 923 MiB.

## Cause
All of `alerts/` is inside the backup's snapshot, which is loaded whole.

## What is left to try
No cure was built. Leaving backlogs out would trade memory for lost notifications. They would have to be copied as objects of their own, which a purge rewrites and a delivery deletes, and no part of a backup works that way. Until then, restore with more memory, or delete the backlogs of a receiver that is gone before backing up.

## Outcome
Backlogs are [left out of backups](../../alerts-delivery.md#backlogs), and the manual says so.
