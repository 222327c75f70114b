# AL1: Editing a rule resolves a dead service's alert for good

- **State:** fixed
- **Test:** `tests::edits::a_dead_service_fires_on_through_an_edit_unless_that_excludes_it`; for WS6, `web/e2e/edits.test.ts`

## How it showed
Independent testing of commit 040acfe7. After an edit of its `window`, `every`, `delay` or query, a rule that fired for a dead service said `ok`.

## Cause
A hash of those fields named the rule's state, so the edited rule remembered no group.

## Fix
A state belongs to the rule's name. See [the redesign](../../alerts-by-name.md).

## Cost
It takes feature level 2. Below that, nodes of the last release decide where a state lies, and the bug remains. A shared search runs once on each node, not once in all.

## Checks
The test passes. It was written with the fix, and was not run without it. The outside script was reported broken on 040acfe7, and was seen to hold afterwards. The test in the browser was seen to fail on 040acfe7.
