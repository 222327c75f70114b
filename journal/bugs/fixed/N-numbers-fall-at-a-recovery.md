# N: Snapshots' numbers fall at a recovery if the bucket's clock was once ahead

- **State:** fixed
- **Found by:** a tester of 831e09a. c796b1d does not have it
- **Test:** `recovering::tests::a_recovery_numbers_its_snapshot_above_one_that_a_wrong_clock_gave`

## How it showed
The only node restarted while the bucket's clock was 40 days ahead. The clock was set right, and the catalog was later recovered. The next snapshot had a lower number than the last, which then got a 400 for a 410.

## Cause
[Numbers skip to the bucket's time](N-a-restore-reuses-snapshot-numbers.md) when a leader begins, and only the catalog knew how far they had gone. A recovery went by the versions and the time.

## Fix
A commit's copy and a checkpoint have their snapshot's number, and a recovery begins above the highest.

## Limits
If `commits/` is lost too, it misses a skip that came after the last checkpoint.

## Review
A second engineer restored one such backup twice. The numbers rose, but [the two stores' lay close together](N-restores-share-numbers-that-are-ahead.md).
