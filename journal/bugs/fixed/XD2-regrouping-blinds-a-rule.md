# XD2: After an edit of `by`, a rule evaluates nothing while it rereads a long silence

- **State:** fixed
- **Test:** `tests::edits::a_regrouping_searches_no_further_back_than_the_wait`

## How it showed
Independent testing. The fix of [WI3](WI3-regrouping-forgets-a-dead-service.md) caused it, together with the check of a wait against an edited condition. A service had been dead for 14 days when `by` was edited. Another service then died, and the rule neither paged nor failed.

## Cause
The heir of a silent group has no alert yet, and so counts as waiting since the silence began. Each window of a wait was searched before the rule's next evaluation: 120,960 of them here.

## Fix
Only the windows within `for` can put off a page, so no earlier one is searched. As after an outage, at most the last 1,000 are.

## Cost
If `for` is longer than 1,000 windows, the older part of a wait carries over unchecked, and the rule may page early. The windows are searched again before each try of the first evaluation.

## Checks
The test failed before the fix, with 589 searches where it allows 10. The outside script holds after it.
