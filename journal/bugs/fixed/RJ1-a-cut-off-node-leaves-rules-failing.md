# RJ1: A cut-off node leaves rules failing, and their alert unresolved

- **State:** fixed
- **Test:** `tests::faults::the_owner_ends_the_failures_that_a_lost_rival_raised`

## How it showed
Independent testing of commit 040acfe7. After a cut and a restart, sound rules were shown as `failing`, and their failures never ended.

## Cause
The cut-off node wrote its state over the owner's, who never read it again.

## Fix
Writes are conditional. An owner reads a state that it did not write, merges it, and ends what the other raised. See [the redesign](../../alerts-by-name.md).

## Cost
None.

## Checks
The test passes. It was written with the fix, and was not run without it. The outside script was reported broken on 040acfe7, and was seen to hold afterwards.
