# AL10: An edit of a description skips the missed windows

- **State:** fixed
- **Test:** `tests::edits::an_edit_skips_no_window_that_was_missed`

## How it showed
Independent testing of commit 040acfe7. A burst during an outage was never judged, because the rule was saved again before the node came back.

## Cause
No window was judged before the last revision's time.

## Fix
Each rule has its own cursor. The time of saving counts only for a rule that has no state.

## Cost
None.

## Checks
The test passes. It was written with the fix, and was not run without it. The outside script was reported broken on 040acfe7, and was seen to hold afterwards.
