# AL26: A new rule says `ok` before it was ever judged

- **State:** fixed
- **Test:** `tests::edits::a_rule_that_joins_a_shared_search_is_new_and_then_judged_at_once`

## How it showed
Independent testing of commit 040acfe7. A new hourly rule that shared a search said `ok`, though its condition held.

## Cause
Rules that shared a search shared a cursor.

## Fix
Each rule has its own, so a newcomer is judged at once. It is `new` until then.

## Cost
None.

## Checks
The test passes. It was written with the fix, and was not run without it. The outside script was reported broken on 040acfe7, and was seen to hold afterwards.
