# TQ8: After a long outage, an edited rule pages for windows from before the edit

- **State:** open
- **Test:** `tests::edits::known_issue_a_long_outage_has_a_lowered_limit_judge_earlier_windows`
- **Caused by a fix:** that of CV1

## How it showed
Independent testing let a burst pass a rule, lowered its limit, and stopped the query node for longer than snapshots can be read. On its return the rule fired for that burst.

## Cause
The catalog then no longer says which windows have gained rows, so all are judged again by the rule as it is now, back to an hour before its last edit.

## What is left to try
No cure was built, for lack of time. Beginning at the edit would miss records that came during the outage for the windows before it, and a missed alert is worse. The state could keep the earlier limits, and judge those windows by them.
