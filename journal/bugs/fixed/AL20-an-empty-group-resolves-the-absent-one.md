# AL20: The end of an empty group resolves the absent one

- **State:** fixed
- **Test:** `tests::delivery::no_label_is_empty_and_a_field_replaces_none_of_the_rules`

## How it showed
Independent testing of commit 040acfe7. When the alert for `user=""` ended, so did that for no `user`.

## Cause
Alertmanager drops empty labels.

## Fix
An empty value is spelt `(empty)`. A value that really is that gets its hash, as a long one does.

## Cost
Routes that match an empty label change.

## Checks
The test passes. It was written with the fix, and was not run without it. The outside script was reported broken on 040acfe7, and was seen to hold afterwards.
