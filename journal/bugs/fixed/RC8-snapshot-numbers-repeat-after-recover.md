# RC8: A restore and `recover` use snapshot numbers twice

- **State:** fixed
- **Found by:** a tester of c796b1d
- **Test:** `accidents::histories::two_restores_of_one_backup_share_no_snapshot_number`. It was seen to fail with the server of c796b1d.

## How it showed
One backup was restored and recovered twice. One number gave two answers, and a tail skipped rows.

## Cause
A recovery added a constant to the newest version in the bucket.

## Fix
Its version is the bucket's time in microseconds, which no catalog's versions keep up with, and at least 2²⁰ above the newest. So it takes a clock that goes back to repeat a number. A restore without a recovery [has a cure of its own](N-a-restore-reuses-snapshot-numbers.md).
