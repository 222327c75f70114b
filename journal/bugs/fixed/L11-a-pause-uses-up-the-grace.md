# L11: A paused leader uses up the grace

- **State:** fixed
- **Test:** `simulation::suspension::time_without_a_valid_lease_does_not_count`

## How it showed

The retention was shortened by mistake, and the only leader was paused for as long as `--grace`. When it woke the records were dropped for good. The ids of retries aged likewise.

## Cause

The uptime counted all the time since the term began, and a term outlives a lapse of its lease.

## Fix

The uptime advances only over time that a confirmation of the lease covers (`Leadership::time_led`). Under a folder's lock the leader looks at the time twice a
second, and a gap counts for 1.5 s at most.

## Cost

Expiry and collection come later by the time for which the lease had lapsed.

## Review

A second engineer read the change, and found nothing to add. No further case was run.
