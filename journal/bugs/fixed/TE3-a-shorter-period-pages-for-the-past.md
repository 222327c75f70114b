# TE3: Shortening a rule's `every` pages for the past

- **State:** fixed
- **Test:** `tests::edits::a_rule_that_is_made_more_frequent_has_missed_no_window`
- **Caused by a fix:** AL1

## How it showed
Independent testing found it. A daily rule that was edited to run every 5 s sent 17 alerts for the time since midnight, and a failure for the windows that it "skipped".

## Cause
A rule's cursor now outlives an edit. Every window of the new length since the last of the old length passed for missed.

## Fix
The state keeps the schedule by which its cursor moved. If that had nothing due when the edit was saved, the new schedule starts there, as a new rule's does. Windows that were really overdue are still judged.

## Cost
The part of the old period that had passed at the edit is judged by neither schedule.

## Checks
The test failed before the fix, and passes after it.
