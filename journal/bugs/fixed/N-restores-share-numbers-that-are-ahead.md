# N: Two restores of one backup share snapshots' numbers that are ahead of the time

- **State:** fixed
- **Found by:** a tester of the fix for [numbers that fell at a recovery](N-numbers-fall-at-a-recovery.md), which caused it
- **Test:** `recovering::tests::a_recovery_numbers_its_snapshot_above_one_that_a_wrong_clock_gave`. Without the fix its three recoveries get one number, which follows from the backup alone.

## How it showed
A leader had begun while the bucket's clock was a day ahead. One backup was restored twice, and the two stores began 119,827 numbers apart. That is a few hours of commits, after which a number would have had two answers.

## Cause
A recovery began a fixed step above the highest number. Only the first leader's skip, of less than 524,288, set two restores apart.

## Fix
If its version is over a minute ahead of the time, a recovery adds a random step of up to as much again, and at most 2⁴⁰ (`catalog/recovering.rs`).

## Limits
It is chance that keeps them apart. With numbers a day ahead, two restores meet within their first 100,000 commits about once in 400,000 times.
