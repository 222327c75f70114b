# WI9: A rule goes on firing for a service that its query excludes

- **State:** fixed
- **Test:** `tests::edits::a_service_whose_rows_have_expired_is_excluded_however_that_is_spelled`

## How it showed
Independent testing of commit 2d182926. With any retention rule, only the exact `-service:NAME` ended the alert of a service that had been silent for longer than that.

## Cause
If rows may have expired, a search cannot show an exclusion. The test by name knew one spelling.

## Fix
The rule's selector decides by the name, whatever the spelling, also beside a relation. A group that the search lists and the steps drop is excluded too.

## Cost
None. A `where` after `stats` still cannot exclude a group whose rows are really gone.

## Checks
The test failed before the fix. The outside script was reported broken on 2d182926, and was seen to hold afterwards.
