# AL8: New labels of a firing rule never reach Alertmanager

- **State:** fixed
- **Test:** `tests::edits::new_labels_and_descriptions_reach_the_receivers`

## How it showed
Independent testing of commit 040acfe7. `severity: ticket` was edited to `page`, and the new route got nothing.

## Cause
An alert kept the labels and description with which it began.

## Fix
An edit gives each alert the new description. If its labels change, it is ended and raised anew.

## Cost
None.

## Checks
The test passes. It was written with the fix, and was not run without it. The outside script was reported broken on 040acfe7, and was seen to hold afterwards.
