# TQ3: Another service's retention keeps missed windows from firing, and fails the rule

- **State:** fixed
- **Test:** `tests::windows::a_retention_rule_concerns_only_the_rules_that_read_its_rows`
- **Caused by a fix:** that of AL11

## How it showed
Independent testing kept `service:chatty` for 30 s, and stopped the query node for 65 s. A silence of `pay` in that time was never told. `StratumRuleFailed` said that records had expired, though none had.

## Cause
The rules were given each retention's cutoff without its selector.

## Fix
A retention counts only if a row can match both its selector and the rule's `services`, query and filters. That is the selector of [TP3](TP3-a-purge-erases-other-services-histories.md). A rule that may read some of the expired rows is treated as before, in all its groups.

## Cost
None.

## Checks
The outside script holds now. The test was not run without the fix.
