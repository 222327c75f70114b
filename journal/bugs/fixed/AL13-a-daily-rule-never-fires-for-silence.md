# AL13: A daily rule never fires for a silent group

- **State:** fixed
- **Test:** `alerts::silence_and_hidden_groups_are_judged_whatever_the_steps`

## How it showed
Independent testing of commit 040acfe7. A `no_data` rule with `every: 1d` never fired for a nightly job that had stopped.

## Cause
A group was forgotten a day after its last rows, which for a daily rule is its first silent window. A `for` of a day had the same effect.

## Fix
The day is counted from when the silence would first fire.

## Cost
None.

## Checks
The test passes. It was written with the fix, and was not run without it. The outside script was reported broken on 040acfe7, and was seen to hold afterwards.
