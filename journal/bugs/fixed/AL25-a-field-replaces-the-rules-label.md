# AL25: A group's field replaces the rule's own label

- **State:** fixed
- **Test:** `tests::delivery::no_label_is_empty_and_a_field_replaces_none_of_the_rules`

## How it showed
Independent testing of commit 040acfe7. A rule with `severity: page` that grouped by `severity` lost its route.

## Cause
The group's labels were laid over the rule's.

## Fix
A field that would change a rule's label is sent as `field_NAME`.

## Cost
None.

## Checks
The test passes. It was written with the fix, and was not run without it. The outside script was reported broken on 040acfe7, and was seen to hold afterwards.
