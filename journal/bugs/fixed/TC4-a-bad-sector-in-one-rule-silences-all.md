# TC4: A bad sector in one rule silences every alert

- **State:** same as AL6
- **Test:** `tests::faults::a_rule_that_the_bucket_does_not_give_fails_alone`

## How it showed
Independent testing of commit 040acfe7. In a folder, one rule's file gave `EIO`. After a restart no rule was evaluated.

## Cause
That of AL6.

## Fix
That of AL6.

## Cost
None.

## Checks
The test passes. It was written with the fix, and was not run without it. The outside script was reported broken on 040acfe7, and was seen to hold afterwards.
