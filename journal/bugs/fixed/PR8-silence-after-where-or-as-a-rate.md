# PR8: A silent group raises no alert after `where`, or as a rate

- **State:** fixed
- **Test:** `alerts::silence_and_hidden_groups_are_judged_whatever_the_steps`

## How it showed
Independent testing of commit 040acfe7. A service stopped logging. A rule with `below` or `no_data` stayed `ok` if any `where` followed `stats`, or if its measure was `count() / 4`.

## Cause
A group that is not in an answer may be silent, or dropped by a step. The rule could not tell, and read that as not silent. It knew a value without rows only for a bare count.

## Fix
The search says both (`search::stats::silence`). It lists the dropped groups too, and for each group whether the steps would keep it without rows. It works out the measure of such a group by the same arithmetic as any other's.

Remembering only the groups that were in an answer would miss `where count<5`, which no healthy group passes. A second search without the steps has the same gap.

## Cost
A rule that minds silence no longer leaves its `limit` to the scan, so it fails beyond 100,000 groups.

## Checks
The test passes. It was written with the fix, and was not run without it. The outside script was reported broken on 040acfe7, and was seen to hold afterwards.
