# TW9: A retention of `dev-*` fails a rule on `prod-*`, and hides its silence

- **State:** fixed
- **Test:** `tests::windows::a_retention_rule_concerns_only_the_rules_that_read_its_rows`
- **Caused by a fix:** that of AL11, which the fix of TQ3 mended only for names

## How it showed
Independent testing kept `dev-*` for 30 s, and stopped the query node while `prod-pay` was silent. The rule on `prod-*` failed, and missed that.

## Cause
`Selector::may_match` compared a pattern only with a name.

## Fix
Two patterns exclude each other if their beginnings or their ends do. Otherwise some name matches both, as with `prod-*` and `*-eu`.

## Cost
None.

## Checks
The test's new cases fail on 9b607ce3.
