# P02: Writes wait 20 s at a full bucket, and are given the wrong cause

- **State:** fixed
- **Test:** `simulation::sickness::a_write_that_is_under_way_when_the_bucket_fills_is_soon_told_so`

## How it showed

Writes that were being committed when the bucket began to refuse PUTs waited 20 s, and were then told that the leader was overloaded.

## Cause

Only new writes were checked against the leader's word that it cannot write. One under way retried its commit until the deadline.

## Fix

A write that is waiting makes the same check five times a second (`Catalog::until_unwritable`).

## Cost

None.
