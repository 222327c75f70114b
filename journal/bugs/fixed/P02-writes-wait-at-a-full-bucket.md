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

## Review

A second engineer found that the new check also ended writes under way when the bucket was only slow. With PUTs of about 2 s, 5 writes were acknowledged in 130 s, against 48 at e3ae1b8;
[L15](L15-read-only-while-deletes-are-refused.md) had a part in that. A write under way is now refused only once no renewal of the lease has landed for 3.5 s, which is about a second later at a full bucket.
